# A late folder's state was not read

**Found by** an independent test of restores, before release.

**How it showed.** A key was revoked and an account frozen, and trading pushed those blocks out of the archive. The folder turned up after the restore, without its records. Both withdrew after `replica --abandoned`.

**Cause.** Only the folder's events were read.

**Fix.** Its state's revoked keys and restricted accounts are noted too. Other lost rights show only against an earlier state, and a late replica does not have the backup's.
So it notes the folder's rights in its store, and compares them with its running state. Under rules 6 that knows which rights were given since the restore. Where it cannot tell, the difference is listed.

**Cost.** One note for each folder, which grows with the accounts and keys. A replica that knows more than the founders walks them once at each start.

**Test.** `a_late_folders_state_tells_of_revoked_keys_and_restricted_accounts` and `a_late_folders_state_takes_lost_rights_away_but_none_that_was_given_since`.
