# A master's revoked key stayed in a sub-account after a restore

**Found by** a review of the restore's code.

**How it showed.** A master opened a sub-account after a restore, which got all its keys. A late replica then told that one of them had been revoked. It went on working in the sub-account.

**Cause.** Amends revoked only the keys that they named, and did not pass a revocation on as a request does.

**Fix.** Under rules 6 they pass it on.

**Test.** `a_masters_key_that_a_latecomer_revokes_leaves_its_sub_accounts_too`.
