# A restore from the records alone does not know a later sub-account's master

**Found by** an independent test of [the fix for former sub-accounts](former-sub-account-kept-reversed-money.md).

**How it showed.** A wrong deposit of 1,000 was withdrawn. After the backup, a new sub-account got a real 1,000, which the reversal took. A restore without old folders carried the reversal over, so the master owed.
It said to send the sub-account's deposit again, and set no status. The customer withdrew that too, and so got 2,000 for 1,000.

**Cause.** `Findings::masters` comes only from old folders, and from transfers between the two accounts. The restore reads no sub-account's opening from the records.

**Fix.** None. It was found too late to build one and test it. Two ways are untried: reading openings from the records, or restricting every account of unknown kin while anybody owes.

**Test.** `former_sub_account_is_free_without_an_old_folder` is expected to fail.
