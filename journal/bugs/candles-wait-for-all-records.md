# Candles wait until all records have been read

**Found by** reading the code. A test then showed it.

**How it shows.** After a restore, or an upgrade from before 0.5.0, even the newest candle gets 503, and the daily figures are null.

**Cause.** No replica has candles then, and each makes them by [one scan](../market-history.md) from the first block.

**Fix.** Backups have the candles' files: a single one as they are when it begins, and a continuous one with its first checkpoint of each hour. A replica goes on from files of an earlier timeline if its own keeps every block that any of them has.
So a restore sums up at most about an hour's trades again, and `--trust-disk` none. A restore to a moment before a single backup's candles, or to the continuous backup's oldest hour, still reads all records.

Two other ways failed on paper. To read the last day first is not enough, since an answer needs each market's last earlier price, and must equal that of a replica which has read everything. An old folder's tiles hold the abandoned trades, and a candle cannot give a trade back.

**Cost.** Up to 500 MB in a single backup, and as much each hour in a continuous one, which adds 1% to its peak figures. With every checkpoint it would have been 13%.

**Tests.** `a_restored_replica_goes_on_from_its_backups_candles_unless_they_have_abandoned_trades`, `both_kinds_of_backup_give_the_candles_back`.
