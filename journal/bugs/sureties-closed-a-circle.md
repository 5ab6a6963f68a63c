# One atom circled between two customers who owed each other

**Found by** an independent reading of the sureties, before release.

**How it showed.** Ann owed Bob's sub-account, and Bob owed Ann. A close would pass their cash round until both debts were paid, however little it was.

**Cause.** Debts between accounts never form a circle, but a sub-account that pays for its master closes one.

**Fix.** Sureties pay once in each block.

**Cost.** Such debts shrank only by the cash that went round in each block, until they were [made to cancel out](debts-circled-through-a-sub-account.md).

**Test.** `one_atom_does_not_circle_without_end_between_customers_who_owe_each_other`.
