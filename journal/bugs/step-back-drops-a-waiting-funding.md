# A step back in time dropped a funding that a halt had held up

**Found by.** A reading of the step back.

**How it showed.** In a test, a funding fell due in a halt. The clocks then ran ahead and were put right, and it was never paid.

**Cause.** The step back took any waiting or last funding for one that had come early.

**Fix.** A market notes when its funding fell due, and only one that is now in the future is taken back.

**Test.** `a_funding_that_waits_for_the_end_of_a_halt_outlasts_a_step_back`.

**Cost.** One more number in a market's record.
