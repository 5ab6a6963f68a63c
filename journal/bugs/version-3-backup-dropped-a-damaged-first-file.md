# A backup of a folder of 0.3.0 left out a damaged first file of records, and passed

**Found by** an independent test of backups.

**How it showed.** With one bit flipped in the first file, `backup` and `verify` exited with 0, and the records began at block 101. Also, `restore` of a backup that 0.3.0 had made did not say that it holds no records.

**Cause.** 0.3.0 keeps no list of the blocks that are due, so they began at the first file that was copied. A damaged one is not.

**Fix.** They begin at the first file that is listed. `restore` remarks on a source that has no records and whose archive has aged.

Under rules 2 a folder of 0.3.0 may rightly have no file yet, and one of 0.2.0 never has. A backup that finds none there still passes, and says so.

**Test.** `a_folder_of_version_3_is_not_backed_up_without_its_records`.

**Cost.** One more listing, for such folders only.
