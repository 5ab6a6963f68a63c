# A second restore advised a deposit twice, if it went to a master

**Found by** an independent test of [the fix for former sub-accounts](former-sub-account-kept-reversed-money.md).

**How it showed.** A restore said to send a later sub-account's deposit to its master, and the operator did. A second restore from the same backup said to send it again to each of the two accounts.
Both lines have one reference, so it is credited twice only if the operator takes a new one.

**Cause.** `deposits.rs` told deposits apart by account, amount and reference, and the advice changes the account.

**Fix.** The account no longer tells two deposits apart. A deposit is in doubt if an earlier timeline has its sum under its reference, or for its customer where either has no reference. That also covers a deposit that went to the wrong account and was sent again to the right one.
Both stay listed, since two timelines can really have one reference for different money, and only custody's books know.

**Tests.** `a_deposit_that_was_sent_again_to_another_account_is_advised_once`, `the_records_tell_whose_a_later_sub_account_was_and_its_deposit_is_advised_once`.
