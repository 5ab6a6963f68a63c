# A far replica on a thin line never got its archive

**Found by** an independent test of replication under faults.

**How it showed.** At 70 ms and 20 Mbit/s, a wiped replica kept its links full and stored nothing.

**Cause.** Answers grow with distance, but each had 2 s. A late one was thrown away and asked of the next peer.

**Fix.** The wait doubles, up to 16 s, whenever a source that is still heard is late. It then follows how long answers really take.

**Cost.** After repeated losses, a lost answer is noticed after up to 16 s in place of 2. A dead source is noticed as soon as before.

**Test.** `answers_that_always_take_five_seconds_are_soon_all_taken`.
