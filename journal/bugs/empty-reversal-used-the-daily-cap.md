# A reversal that recovered nothing used up the daily cap

**Found by.** An independent test of safeguards, on real processes.

**How it showed.** Three tries at a deposit of 90,000 recovered 1, and counted as almost 270,000.

**Cause.** The total grew by what was unrecovered beforehand.

**Fix.** Under rules 6 it grows by what was recovered. Whether approval is needed still goes by the most that could move.

**Test.** `a_reversal_adds_only_what_it_recovered_to_its_keys_total`.

**Cost.** None.
