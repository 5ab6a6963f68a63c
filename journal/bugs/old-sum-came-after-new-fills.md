# `FilledSoFar` said 4 after fills of 7

**Found by.** An independent check of the streams, on real processes.

**How it showed.** A replace that traded was answered with `Replaced`, its new fill, and then the sum of its earlier ones.

**Cause.** A held order's turn was put in right behind its result.

**Fix.** Under rules 6 it goes behind the sum.

**Test.** `a_held_replace_tells_its_earlier_fills_before_its_new_ones`.

**Cost.** None.
