# A returning replica left a gap in the backup

**Found by** an independent test of backups and drills.

**How it showed.** It skipped ahead while the four that had the entries still waited for the store. They then dropped them.

**Cause.** A new head counted as proof that all before it was shipped.

**Fix.** A replica that sees the head skip entries keeps those, and ships them.

**Test.** `a_gap_is_filled_by_a_replica_that_comes_back_with_the_entries`.

**Still open** for replicas that were restarted meanwhile, which do not know the head before the gap: `known_replicas_that_restarted_fill_no_gap`.
