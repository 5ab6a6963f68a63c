# An aged order had an old size, and a quiet market's trades were refused

**Found by.** An independent test with Hyperliquid's clients, on real processes.

**How it showed.** An order that filled 4, was modified to 50 and cancelled was later told with a size of 6. `recentTrades` gave 400 for a market that had just traded, and for every market after a restore.

**Cause.** The records keep an order's fills but not its changes, and the last fill stood in for its end. The trades were read from ten before the last, wherever that lay.

**Fix.** A size and a time that the records lack are null. `recentTrades` gives as many as the archive has, with 206.

**Test.** `test_answers_outlive_the_archive`.

**Cost.** Up to twenty queries for a quiet market's trades.
