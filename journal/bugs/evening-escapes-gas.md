# An unwinding that evened out its part took more time than its gas

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** With 200 positions in large lots, it took 3.5 ns a gas of the matching thread, where the bound is 2.

**Cause.** It goes through the positions up to 17 times, and paid for one.

**Fix.** Each further round is a unit of work for every 16 positions.

**Test.** `an_unwinding_pays_for_each_time_that_it_evens_out_its_part`.

**Cost.** A little gas for a vault with large lots.
