# A reversal that recovered nothing used up the daily cap

**Found by.** An independent test of safeguards, on real processes.

**How it showed.** Three tries at a deposit of 90,000 recovered 1, and counted as almost 270,000.

**Cause.** The total grew by what was unrecovered beforehand.

**Fix.** Under rules 6 it grows by what was recovered. Whether approval is needed still goes by the most that could move. Under rules 7 a reversal is of the whole deposit, which counts once.

**Test.** `a_reversal_adds_its_deposit_to_its_keys_total_once`.

**Cost.** None.
