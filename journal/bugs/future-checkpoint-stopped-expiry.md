# A checkpoint with a future date stopped the backup's expiry

**Found by** an independent test with wrong clocks.

**How it showed.** A venue was founded with its clocks 90 days ahead, and they were put right. With `--backup-keep 2`, day 0 could still be restored on day 9.

**Cause.** Expiry took the checkpoints in the order of the log, and stopped at the first that was not old enough.

**Fix.** It passes over any whose date is after the newest one's, since the venue has stepped back from that.

**Rejected.** Removing all before the last checkpoint that is old enough is simpler, and loses data: one checkpoint that is dated too early would take the whole week before it along.

We read the other searches and expiries that go by the venue's time. A restore to a time, the pages of history and the candles' tiles already allow for a step back.

**Test.** `a_checkpoint_with_a_wrong_date_neither_holds_expiry_up_nor_takes_younger_ones_along`.
