# An action that was signed for a drill runs on the live venue

**Found by** a trial of the documents' limits.

**How it showed.** A wallet buys in a drill. The same body, posted to a live gateway with `--local-accounts`, buys there too.

**Cause.** A drill has the venue's wallets and tokens, and a plain signature names no venue.

**Fix.** It is a case of [an action for another venue](signed-action-runs-on-another-venue.md), which only a token keeps out. So a drill's restore revokes every token, and the operator's token now only reads.
A bot in a drill then has a URL that the live venue refuses. An action with a `vaultAddress` was always safe, since a drill has other addresses.

**What stays.** `--local-accounts` still lets a local caller bring in any body, as its help says.

**Test.** `test_it_outlasts_its_store_and_its_shipper_and_a_drill_and_then_starts_a_standby`.
