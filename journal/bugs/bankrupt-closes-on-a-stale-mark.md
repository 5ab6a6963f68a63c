# A pool in deficit closed against its friend on a stale mark

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** The mark fell in a halt, and the market was opened while it was stale. A bankrupt long sold to the short, who withdrew its whole gain and left 149,320 of debt.

**Cause.** The pool counted as solvent by its last fresh mark, which the fill then took away.

**Fix.** On a doubted mark, a pool in deficit at the marks does not trade. Judging it as after the fill lost, since that is a second sum for the same answer in nearly every case.

**Test.** `a_pool_in_deficit_does_not_close_the_position_whose_doubt_saves_it`.

**Cost.** None.
