# `restore --at` stopped at an old clock error

**Found by** an independent test of backups and drills.

**How it showed.** After a step back of the time, it exited 0 without the later trades.

**Cause.** It stopped at the first block whose time was past `--at`.

**The first fix** ended with the last block whose time is not past it, but searched only after those checkpoints where the blocks took less time than their number needs.
An independent test beat that with an outage, which made up for the step back.

**Fix.** It searches all later log, in the newest timeline first, and skips only blocks whose file of the records has a later earliest time. If the records have a fitting block that the log lacks, it refuses.
Notes of each step, written by the shipper, would be quicker to read, but the backups of 0.5.0 have none.

**The dates that a step back left.** "The last block not past the time" was the log's end for those, which was refused. Once the time had jumped over them it was the block before that jump, a later state.
So if that block is over a second short of the time, the search now looks for an earlier one within that second. Always taking that one was rejected: after clocks that were ahead, a step back and an outage,
whoever names a time in the outage would silently lose all that came after the step. The log cannot tell that outage from a step forward, so it refuses and offers both blocks by their exact times.

**Cost.** It reads the footer of each later file of the records, 8,640 for a day, and the log after each later timeline's last checkpoint. For a time at which no block ran, it reads the earlier footers too.

**Limit.** A step back within a gap of the log shows only if a later file of the records reaches back to the time.

**Tests.** `a_restore_to_a_time_reads_past_blocks_whose_time_was_ahead`, `an_outage_hides_no_step_back_from_a_restore_to_a_time`, `a_step_back_hides_no_moment_from_a_restore_to_a_time`, `the_records_tell_which_blocks_can_lie_before_a_time`.
