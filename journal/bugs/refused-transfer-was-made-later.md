# A transfer got `err`, and was then made by a late replica

**Found by** an independent test of restores.

**How it showed.** After the release, a resent `usdSend` got `Invalid nonce`. The wallet signed it anew, and a late replica then made the first one too.

**Cause.** The gateway took the release for proof that nothing more would be carried over.

**Fix.** Such a body gets 504, which means that the outcome is unknown. An old folder can turn up at any time, so `err` is never true.

**Cost.** A transfer that never ran also gets 504, if it was signed before the restore.

**Test.** `test_no_money_leaves_twice_and_a_wallet_learns_what_a_restore_has_moved_again`.
