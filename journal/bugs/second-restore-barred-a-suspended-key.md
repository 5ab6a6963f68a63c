# A second restore barred a key that nobody had revoked

**Found by** an independent test of restores, before release.

**How it showed.** A restore suspended a key of its backup's last entries. A restore of a later backup then revoked that key for good, and `grant-owner` refused it.

**Cause.** The records show a suspension as `KeyRevoked`, and one without a memo counted by its number, as it must for rules 1 to 3.

**Fix.** In another timeline, a revocation without a memo counts only if a request made it.

**Test.** `a_key_that_one_restore_suspended_works_after_the_restore_of_a_later_backup`.
