# A backup stopped in silence when its flag was lost

**Found by** a trial of the manual as a new operator.

**How it showed.** All replicas were restarted without `--backup-to`. After 100 s the lag read 0 and nothing alarmed, while `verify` showed a frozen backup.

**Cause.** A replica without the flag knew of no backup. The service file had no lasting place for flags, and an upgrade's steps said to install it again.

**Fix.** The file `backup_seen`, which already kept the lag across a restart, now raises `backup_off` in a replica that has no backup, and its age is the lag. A restore from a continuous backup writes it too. Deleting it ends the alarm. The service files read their flags from files of their own.

That file was at first a fact of one folder, so an independent test silenced the alarm by restoring a single backup, and by rebuilding each disk in turn. Now every new folder inherits it: from the backup, from an old folder, or from its peers' status. The peers' notes could not carry it, since 0.6.0 must read those.

**Rejected.** Going on with the remembered place would lack its keys and settings. Refusing to start would turn a lost flag into an outage. A flag that ends the backup would stay in the file of flags, and hide the next loss.

**Test.** `a_venue_that_runs_without_its_backup_alarms_until_the_operator_ends_that` and `a_lost_backup_flag_alarms_on_a_rebuilt_disk_and_after_a_restore_from_a_single_backup`.
