# Damaged folders, and folders that never ran, passed for witnesses of the end

**Found by** an independent test of restores, before release.

**How it showed.** `--abandoned` named a folder with a damaged log, backups, or the folders of a first try at the restore. A paid withdrawal came back, and the release asked nothing.

**Cause.** Every folder that came from the backup counted towards most voters' folders.

**Fix.** Only a whole folder in which a replica has run counts. The others are still read, and damage is named.

**Test.** `neither_a_backup_nor_a_damaged_folder_shows_how_the_venue_ended`.
