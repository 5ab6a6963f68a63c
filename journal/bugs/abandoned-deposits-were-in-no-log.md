# Abandoned deposits were in no log

**Found by** an independent test of restores, on processes.

**How it showed.** `restore` exited 0 although its list could not be written. The founders' logs had the withdrawals, but no deposit.

**Cause.** Deposits were no part of the founders' findings, and a failed write to standard error was ignored.

**Fix.** Founders add up the deposits too, and log the advice that follows from the sum. `restore` fails if it cannot print its list.

**Test.** `founders_log_the_abandoned_deposits`.
