# A restart reset the backup's lag

**Found by** an independent test of backups and drills.

**How it showed.** After restarts in an outage of the store, the lag counted from them.

**Cause.** A replica took the backup for fresh until it had read the head.

**Fix.** It goes by the time in `backup_seen` until the backup has caught up with its start.

**Test.** `a_restart_in_an_outage_keeps_the_lag`.
