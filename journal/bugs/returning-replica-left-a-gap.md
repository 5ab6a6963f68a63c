# A returning replica left a gap in the backup

**Found by** an independent test of backups and drills.

**How it showed.** It skipped ahead while the four that had the entries still waited for the store. They then dropped them.

**Cause.** A new head counted as proof that all before it was shipped.

**The first fix** had a replica that saw the head skip entries ship them. A second test restarted those replicas, which then knew of no gap. No alarm told of it either.

**Fix.** Every replica finds gaps from the names in the store: at once around a skip, and otherwise folder by folder. It keeps its log until it has looked, sends what it has, and raises `backup_gap` meanwhile.
A note from the replica that skips would need no listing, but would miss a skip by 0.5.0, a lost head and a deleted file.

**Cost.** A few listings every 10 s from each replica.

**Tests.** `a_gap_is_filled_by_a_replica_that_comes_back_with_the_entries`, `a_gap_is_filled_by_replicas_that_never_saw_it_arise`, `a_piece_that_goes_missing_is_sent_again_or_named_until_it_has_aged_out`.
