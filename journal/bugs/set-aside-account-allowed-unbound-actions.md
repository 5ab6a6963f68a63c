# An account that the backup lacked allowed unbound actions again

**Found by** reading.

**How it showed.** An account was opened after the backup, and its owner denied `UnboundActions`. The restore set its number aside with a new account's permissions. Once it had its owner and
wallet back, an action that the wallet had signed for another venue could run here.

**Cause.** A folder told only of rights that the backup had and it lacked, and a latecomer only of the backup's accounts. This is the one right that a new account has unasked.
Revoked keys were already barred in such accounts, and a founder's records already told of the denial.

**Fix.** A folder tells of the denial, and a latecomer's counts wherever account numbers are not given out again.

**Test.** `a_folder_tells_what_an_account_that_the_backup_lacks_has_denied` and `a_latecomer_tells_what_an_account_that_the_backup_lacks_has_denied`.
