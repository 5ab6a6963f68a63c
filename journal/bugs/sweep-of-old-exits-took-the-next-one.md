# A sweep through old exits took the next position's exit

**Found by** an independent check of clients' records under random load.

**How it showed.** A taker ended a trader's long by filling one exit, and met a second. The trader's new entry and its exit were held behind that taker. The entry filled, and its exit was removed as `ReduceOnly`.

**Cause.** A taker that meets a dead exit dooms the stake's others, up to the newest order. That included held ones, which [an earlier fix](resting-exit-went-with-the-position-before.md) spares only when the position's end is cleared up.

**Fix.** The doom reaches only up to the stake's first held entry. A dead exit that was moved behind that entry dooms nothing.

**Test.** `a_taker_that_meets_an_ended_positions_exit_leaves_the_one_behind_a_held_entry`.
