# Debts that circled through a sub-account stayed

**Found by** an independent reading of the sureties, with [another fault](sureties-closed-a-circle.md).

**How it showed.** After a restore Ann owed Bob's sub-account, and Bob owed Ann as much. Neither had money, and both stayed restricted.

**Cause.** Debts bound customers, but circles were sought among accounts.

**Fix.** A second pass seeks them among customers. What it cancels is owed between each sub-account and its master instead, so no account's net claim changes, and the release drops that rest.

**Test.** `debts_that_circle_through_a_sub_account_cancel_out`.
