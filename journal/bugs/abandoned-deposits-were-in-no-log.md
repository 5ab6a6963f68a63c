# Abandoned deposits were in no log

**Found by** an independent test of restores, on processes.

**How it showed.** `restore` exited 0 although its list could not be written. The founders' logs had the withdrawals, but no deposit.

**Cause.** Deposits were no part of the founders' findings, and a failed write to standard error was ignored.

**Fix.** Founders add up the deposits too, and log the advice that follows from the sum. `restore` fails if it cannot print its list.

**Test.** `founders_log_the_abandoned_deposits`, and `a_backup_finishes_unread_and_a_restore_only_if_it_can_print_its_list`.
That replaces a test which expected exit 0 of a restore whose list went to a full disk. It shows that such a restore leaves no usable folder, and that the same line then lists the deposit.
