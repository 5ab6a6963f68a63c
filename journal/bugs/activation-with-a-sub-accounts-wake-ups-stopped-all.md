# An activation with a sub-account's wake-ups stopped every replica

**Found by.** An independent test of [the fix of the quotas](sub-accounts-multiplied-the-quotas-of-programs.md), under random load, before any release had it.

**How it showed.** A sub-account's program had two wake-ups when rules 6 were activated. When they fell due, all five replicas aborted.

**Cause.** The activation gave the rows to the master one at a time. The index files a program's earliest wake-up under the customer of the row that changes, so it kept entries under the sub-account, whose rows were later gone. A replica that loaded that boundary's changes made the same steps.

**Fix.** The order of programs and customers is made anew after an activation and after a load, with the other sums by customer.

**Test.** `a_sub_accounts_wake_ups_outlast_the_activation_also_where_its_changes_are_loaded`.

**Cost.** One pass over the wake-ups at each load.
