# Candles wait until all records have been read

**Found by** reading the code. A test then showed it.

**How it shows.** After a restore, or an upgrade from before 0.5.0, even the newest candle gets 503, and the daily figures are null.

**Cause.** No replica has candles then, and each makes them by [one scan](../market-history.md) from the first block.

**Still open.** No fix was built. Reading the last day first is not enough by itself. An answer also needs each market's last earlier price, and must equal that of a replica which has read everything, or one of them counts as wrong.
A fix needs a query of its own for recent candles, or candles in the backup.
A second reading found no smaller way. An old folder's tiles cannot simply be kept, since they already hold the abandoned trades, and a candle cannot give a trade back.

**Test.** `even_the_newest_candle_is_refused_until_all_old_records_are_read`.
