# An action that was signed for a drill runs on the live venue

Open.

**Found by** a trial of the documents' limits.

**How it shows.** A wallet buys in a drill. The same body, posted to a live gateway with `--local-accounts`, buys there too.

**Cause.** A drill has the venue's wallets and tokens, and a plain signature names no venue.

**Why it is open.** It is a case of [an action for another venue](signed-action-runs-on-another-venue.md): the body has the very bytes that the wallet would have signed for the live venue, which never hears of the drill.
A drill could refuse such a body, but by then it has been signed. That was reasoned, not built. An action with a `vaultAddress` is safe, since a drill is a cluster of its own and so has other addresses.

**Test.** `tests/known/drills_action_runs_on_the_live_venue.py`.
