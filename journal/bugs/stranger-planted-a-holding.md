# A stranger's program could plant a holding

**Found by** an independent trial from the guide, before release.

**How it showed.** An account that had never heard of a program was shown to hold 1,000,000 in it.

**Cause.** Holdings were found by rows of each program's storage, which any program can write.

**Fix.** The slow lane records which programs each account has called, and lists only those and its own. The record is a row for each account, beside the one that admission already loads ahead.
Trusting known code would have hidden every vault that an author wrote. Capping a value at the program's money would have let one deposit back a claim on every account.
An operation for consent would have hidden the deposits of every client that does not send it.

**Tests.** `a_program_is_a_holding_only_once_the_account_has_called_it`.
