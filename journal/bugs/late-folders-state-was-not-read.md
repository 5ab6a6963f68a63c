# A late folder's state was not read

**Found by** an independent test of restores, before release.

**How it showed.** A key was revoked and an account frozen, and trading pushed those blocks out of the archive. The folder turned up after the restore, without its records. Both withdrew after `replica --abandoned`.

**Cause.** Only the folder's events were read.

**Fix.** Its state's revoked keys and restricted accounts are noted too. Other lost rights show only against the backup's state, which a late replica does not have, so that part is open.

**Test.** `a_late_folders_state_tells_of_revoked_keys_and_restricted_accounts`, and `known_a_late_folders_state_tells_of_no_removed_viewer` for the rest.
