# The backup went to a bare mount point

**Found by** an independent test of backups and drills.

**How it showed.** With the volume unmounted, replicas reported no lag and dropped their log.

**Cause.** An empty place passed for one that had been emptied.

**Fix.** Each replica notes in `backup_seen` that the place had a backup, and then takes an empty folder for an outage. Nothing but a claim is written to a folder without one.

**Cost.** One more small file in the data folder, which 0.5.0 ignores, is written every 4 s.

**Test.** `a_bare_mount_point_gets_nothing_and_the_log_is_kept_for_the_volume`.
