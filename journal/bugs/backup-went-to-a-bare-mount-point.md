# The backup went to a bare mount point

**Found by** an independent test of backups and drills.

**How it showed.** With the volume unmounted, replicas reported no lag and dropped their log.

**Cause.** An empty place passed for one that had been emptied.

**Fix.** Each replica notes in `backup_seen` that the place had a backup, and then takes an empty folder for an outage. Nothing but a claim is written to a folder without one.

Reading the code then showed that a wiped replica has no such note, and would begin a backup there, which the others on its host would follow. So a replica that starts empty, and joins a venue
with more blocks than its own run has had time for, writes the note at once.

**Cost.** One more small file in the data folder, which 0.5.0 ignores, is written every 4 s.

**Tests.** `a_bare_mount_point_gets_nothing_and_the_log_is_kept_for_the_volume`, `a_replica_with_a_new_disk_begins_no_backup_at_an_older_venues_bare_mount_point`.
