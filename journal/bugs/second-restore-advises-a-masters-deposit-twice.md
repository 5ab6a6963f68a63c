# A second restore advises a deposit twice, if it went to a master

**Found by** an independent test of [the fix for former sub-accounts](former-sub-account-kept-reversed-money.md).

**How it showed.** A restore said to send a later sub-account's deposit to its master, and the operator did. A second restore from the same backup said to send it again to each of the two accounts.
Both lines have one reference, so it is credited twice only if the operator takes a new one.

**Cause.** `deposits.rs` tells deposits apart by account, amount and reference, and the advice changes the account. No note keeps the master for a further restore.

**Fix.** None. It was found too late to build one and test it.

**Test.** `second_restore_advises_a_masters_deposit_twice` is expected to fail.
