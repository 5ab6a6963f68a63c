# A restore freed accounts that the backup lacked

**Found by** an independent test of restores.

**How it showed.** An account that was opened after the backup lost its ceilings. A frozen customer's new sub-account became an active account, from which money then left.

**Cause.** Settings were compared before those accounts had been set aside, and nothing said whose sub-account a number had been.

**Fix.** Accounts are set aside first. Findings name each sub-account's master, and the account gets that one's status and ceilings.

**Cost.** The records show the master only if money moved between the two, so this otherwise needs an old folder.

**Test.** `accounts_that_the_backup_lacks_keep_their_ceilings_and_their_masters_status`.
