# A lost file of the backup's records was not sent again

**Found by** an independent test of backups.

**How it showed.** One file was removed. Every later moment failed `verify`, with no alarm, although all five replicas had that file.

**Cause.** A shipper listed the backup's records once, and believed that for as long as it shipped. It never read one back either.

**Fix.** It lists them again from time to time, and reads one file after another. Listing before each checkpoint would take minutes for a year's three million files, so the pause grows with their number.

**Cost.** Up to a read and 1 MiB a second. After a year, a lost file can go unnoticed for nine hours.

**Test.** `a_continuous_backup_gets_a_lost_file_again_and_a_damaged_one`.
