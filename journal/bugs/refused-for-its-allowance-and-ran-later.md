# A request that was refused for its allowance ran later

**Found by** an independent test of the core, on processes, before release.

**How it showed.** A customer had used up its allowance of sessions from the future. An order went to a gateway that was paused, and its resend at the other got `Refused: Superseded`. The first gateway woke once the allowance had room, and the order rested.

**Cause.** The engine leaves no trace of such a request, since the allowance is there to bound traces. The gateway took every request that had not run for one that never could.

**Fix.** The gateway ends such a native connection with `Overloaded`, so the outcome is unknown and the client resends. A final `InDoubt` would not do, because `Client` then sends the request in a new session. No result of the rules changes.

**Wallets** get 504 for as long as the nonce is not spent: see [the same fault with other copies](told-err-for-another-copys-fate.md).

**Test.** `a_request_whose_session_ahead_cannot_open_yet_is_not_refused_and_runs_once_later`.

**Cost.** Such a client reconnects until its allowance has room.
