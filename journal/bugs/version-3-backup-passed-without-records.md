# A backup of a folder of 0.3.0 passed with none of its records

**Found by** an independent test of the runbook.

**How it showed.** A data folder of 0.3.0, whose archive had aged, was moved and then backed up. No store lay beside it. `backup`, `verify` and `restore` all passed, and the restored venue called its old blocks never recorded.

**Cause.** 0.3.0 keeps no list of the blocks that are due, so `backup` went by the first file that it had copied. With none, nothing was due. A bucket was never looked at.

**Fix.** The first file may also be a bucket's. If there is none, and the folder has rules 3 and an archive that has aged, all blocks count as due.

**Test.** `a_folder_of_version_3_is_not_backed_up_without_its_records`.

**Cost.** A venue that has just come from 0.2.0 to rules 3 needs its first file of records, or `--partial`, for a backup.
