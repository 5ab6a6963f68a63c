# A cheaper store that hung raised no alarm

**Found by** reading the mover, and then a folder whose `_lineage.json` was a pipe, so that opening it hung.

**How it showed.** No alarm was raised, and `cluster wait` said `ready`. A read of the records that failed said only that no replica was level with the log.

**Cause.** The mover told of a failure when its step ended. A bucket's requests time out, but a folder's do not.

**Fix.** The recorder raises `cold_records_away` for a step that has taken 30 s. `cluster wait` waits while a replica has that alarm, since the replica cannot read
its old records, and would not record after a restart. The error names both causes.

**Test.** `a_cheaper_store_that_hangs_is_away`.

**Cost.** A rolling restart waits for the cheaper store.
