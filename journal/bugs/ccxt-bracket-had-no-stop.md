# A ccxt bracket with a client id opened its position without a stop

**Found by.** An independent test with ccxt, on real processes.

**How it showed.** The entry filled, both exits were rejected, and ccxt raised an error.

**Cause.** ccxt puts the same `cloid` on all three orders.

**Fix.** The gateway leaves a repeated `cloid` on the first order of a bracket only.

**Test.** `test_a_cloid_that_ccxt_gives_a_whole_bracket_names_its_entry`.

**Cost.** Such exits have only an `oid`.
