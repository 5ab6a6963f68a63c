# A restored replica that was no founder dropped its folder's lost rights

**Found by** a review of the restore's code, and an independent test of restores.

**How it showed.** A voter had been promoted after the backup. `restore --abandoned` on it said that a key stays revoked, and exited 0. The replica could only join empty, and the key worked again. A folder of a timeline before the backup's lost its freezes in the same way.

**Cause.** `restore` noted a folder's money in the store of records, but kept its rights only in the restored folder.

**Fix.** It notes both, and says so if the replica is no voter of the backup.

**Test.** `the_folder_of_a_voter_that_was_promoted_after_the_backup_takes_rights_away_too`.
