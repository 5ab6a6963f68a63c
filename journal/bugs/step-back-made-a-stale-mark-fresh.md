# A step back in time made a stale mark fresh

**Found by.** An independent test of the core.

**How it showed.** Clocks that were 20 s fast were put right while the oracle was silent. With no new price the mark was fresh again: a refused order
traded, and a long's withdrawable money went from 4,000 to 9,000.

**Cause.** Only times that now lay in the future were moved, and only to just stale. So every price got younger by the step, and hours of doubt were lost too.

**Fix.** Marks, votes and waiting jumps move back by the step at least.

**Test.** `a_step_back_makes_no_mark_younger`, `nor_does_it_lessen_the_doubt_in_one_that_has_long_been_stale`.

**Cost.** A mark from before the clocks went wrong stays as old as their error made it, until the next price.
