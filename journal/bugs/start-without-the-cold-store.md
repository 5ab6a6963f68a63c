# A start without the cheaper store stopped the records

**Found by** an independent test of backups and drills.

**How it showed.** Replicas that restarted while it was down recorded nothing, and the custody feed stopped.

**Cause.** Preparing that store came before listing the replica's own.

**Fix.** The replica goes on from its own folder, and lists the other store once that is back. Meanwhile the blocks before its first own file count as neither stored nor lost:
it does not copy them, give them up, or answer for them. A stored list of what has moved would also let the archive drop them, but folders of 0.5.0 and new disks have none.

**Cost.** An archive that still has such blocks grows until the store is back.

**Tests.** `a_replica_that_has_every_file_starts_without_the_cheaper_store`, `a_replica_whose_old_files_have_moved_records_on_without_the_cheaper_store`.
