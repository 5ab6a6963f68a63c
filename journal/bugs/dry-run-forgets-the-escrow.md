# A dry run left out the call's own escrow

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** An account with 1,000 was told that a deposit of 999 would commit. The call reverted, and paid its fee.

**Cause.** Admission holds the largest possible fee, and a dry run did not.

**Fix.** It holds that back too, as far as the account has it, so that an empty account can still ask.

**Test.** `a_dry_run_cannot_spend_what_the_calls_escrow_would_hold`.

**Cost.** None.
