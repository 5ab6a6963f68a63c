# A build's trial skipped most of the log

**Found by** an independent test of an upgrade from 0.4.0.

**How it showed.** Five replicas rejected an order, and were upgraded before their next checkpoint. The new build passed its trial, and then accepted that order in its replay.

**Cause.** If peers had agreed on the log, the trial replayed only two boundaries, trusting that the start would take the rest from them. The start often executes it instead.

**Fix.** The trial always replays the whole log after the checkpoint.

**Cost.** A replica's first start on a new build takes as much longer as that replay.

**Test.** `a_build_that_would_give_a_block_after_the_last_boundary_other_fills_is_turned_away`, whose last line used to assert that such a build got in.
