# Settling a `grant-owner` that had run said `rejected`

**Found by** an independent test of the native clients.

**How it showed.** Its answer was lost. It advised running it again, and that was rejected and exited 1, although the key owned the account.

**Cause.** It was sent as a command that does no harm twice, but the first run makes the second fail.

**Fix.** It is sent as one that takes effect once, so the rerun shows the first answer.

**Test.** `a_grant_in_doubt_is_settled_as_what_must_happen_once`.

**Cost.** None.
