# The order records hid orders that a restore had kept

**Found by** a test of 0.7.0 from outside.

**How it showed.** The writer was down for 45 s before a restore. An old folder gave those blocks, but only as hidden files, so `order_records_gap` stayed for good. Without an old folder, the last 10 s of an abandoned timeline were never written, although the continuous backup had them.

**Cause.** All that came from an old folder was named as partial, since a folder's last blocks may not have been committed.

**Fix.** A file that has all its blocks, and only committed ones, gets the hidden form of its ordinary name, and the writer brings it into sight if the timeline keeps it. It replaces partial files of the same blocks. After a restore, a writer with `--backup-to` reads the abandoned timeline's end from there if the store lacks it.

**Cost.** That is one replay beside the running replica, with as much memory again while it lasts.

**Test.** `an_old_folders_blocks_that_the_new_timeline_keeps_come_into_sight_if_they_were_committed`, `the_order_records_get_an_abandoned_timelines_last_orders_from_the_backup`.
