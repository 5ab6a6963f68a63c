# A restore from the records alone did not know a later sub-account's master

**Found by** an independent test of [the fix for former sub-accounts](former-sub-account-kept-reversed-money.md).

**How it showed.** A wrong deposit of 1,000 was withdrawn. After the backup, a new sub-account got a real 1,000, which the reversal took. A restore without old folders carried the reversal over, so the master owed.
It said to send the sub-account's deposit again, and set no status. The customer withdrew that too, and so got 2,000 for 1,000.

**Cause.** `Findings::masters` came only from old folders, and from transfers between the two accounts. The records had no row for a sub-account's opening.

**Fix.** Under rules 7 a memo in account 0 names the sub-account and its master. Memos are recorded and noted at once, and older clients pass over this one.
Recording the master's own `AccountOpened` instead would have needed no new event, but replicas of two releases would then write different files for the same blocks. Restricting every account of unknown kin while anybody owes would hit strangers.

**Left.** Records that were written under earlier rules still lack the master.

**Test.** `the_records_tell_whose_a_later_sub_account_was_and_its_deposit_is_advised_once`.
