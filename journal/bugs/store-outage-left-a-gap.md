# An outage of the backup's store left a gap

**Found by** reading.

**How it showed.** Replicas kept 256 MiB of log behind their checkpoints, which is 30 s at peak. After a longer outage, no moment up to the next shipped checkpoint could be restored.

**Cause.** So that a store which hangs could fill no disk, trimming did not ask the backup at all.

**Fix.** The log's writer puts a trim off until the backup has passed it, within 16 GiB, a million entries and an eighth of the free space. Until a replica has read the store's head, it takes nothing as shipped.

Holding the trim back in consensus would have been less code. But a follower that was ten minutes behind would then be sent 5 GB of log, where a skip lets it vote at once.
Copying the entries to a spool would have doubled the writes.

**Still open** beyond those limits. A log that waited without limit would fill the volume and stop trading, and the entries have no other place while the store is down.

**Test.** `an_outage_of_ten_minutes_loses_no_moment_and_the_log_then_shrinks_again`. `a_gap_is_left_only_if_no_replica_has_the_entries` covers a volume with no room to spare.

**Cost.** None while the store answers. During an outage a restart reads the longer log, which we have not timed.
