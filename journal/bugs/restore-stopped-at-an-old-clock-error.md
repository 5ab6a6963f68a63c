# `restore --at` stopped at an old clock error

**Found by** an independent test of backups and drills.

**How it showed.** After a step back of the time, it exited 0 without the later trades.

**Cause.** It stopped at the first block whose time was past `--at`.

**Fix.** It ends with the last block whose time is not. To find that it reads on to the next checkpoint, and also after each later checkpoint where the blocks took less time than their number needs.

**Cost.** Up to a checkpoint's worth of log is read twice.

**Test.** `a_restore_to_a_time_reads_past_blocks_whose_time_was_ahead`.

**Still open** if an outage between the same two checkpoints makes up for the step back.
