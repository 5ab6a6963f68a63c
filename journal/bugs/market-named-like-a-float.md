# A market named INF took no market order

**Found by** a review of the command line.

**How it showed.** `kestrel order buy 1 INF` said that `INF` could be a price, and to write `INF` instead. So did `NAN` and `1E3`.

**Cause.** The guard against a forgotten market asked whether the word parses as a float, which no price here is read as.

**Fix.** A word with a letter is a name.

**Test.** `a_market_whose_name_spells_a_float_takes_market_orders`.

**Cost.** None.
