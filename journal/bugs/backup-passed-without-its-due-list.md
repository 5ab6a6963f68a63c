# `verify` passed a backup whose `records_due` was gone or damaged

**Found by** reading the code. A test on processes then showed it.

**How it showed.** `verify` and `restore` passed although that file had been removed or overwritten. A venue that is restored from such a backup has forgotten which blocks had records, and may take lost ones for never recorded.

**Cause.** A backup's checksums covered its three folders, and its seal `rules.json`. This file came later, and a damaged one reads as empty.

**Fix.** `archive/records.json` has its checksum. In the seal or the list of files, it would have made 0.3.0 refuse the backup.

**Test.** `no_change_to_any_file_of_a_backup_passes`.

**Cost.** None.
