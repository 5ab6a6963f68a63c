# A start without the cheaper store stopped the records

**Found by** an independent test of backups and drills.

**How it showed.** Replicas that restarted while it was down recorded nothing, and the custody feed stopped.

**Cause.** Preparing that store came before listing the replica's own.

**Fix.** A replica whose own folder has every file goes on from that, and lists the other store once it is back.

**Still open** once files have moved: they would pass for lost. The replica would have to keep a list of what it has moved.

**Test.** `a_replica_that_has_every_file_starts_without_the_cheaper_store`.
