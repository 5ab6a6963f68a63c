# A pulled quote showed ahead of an order that had traded

Found by a test of 0.7.0 from outside.

**How it showed.** A stop's first fill tripped a maker's protection, and the stop went on to the order behind that maker's second quote. The watch of every order showed the dead quote at the head of the queue for one more block.

**Cause.** A close removed pending cancels before it fired stops.

**Fix.** Under rules 8 it looks again after the stops, with what is left of the same budget.

**Test.** `the_close_whose_stop_trips_a_protection_removes_the_quotes`.
