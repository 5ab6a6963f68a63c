# The brackets' log used up the replicas' memory

**Found by** an independent test of what one customer can send within its limits.

**How it showed.** With 128 brackets in a market, 3.6 MB of supersedes took 3.5 GiB of each replica. Under a cap of 4 GiB all five aborted, and again at restart.

**Cause.** A stake's brackets are one row. Each change kept the old and the new row, 14 KB, in the table's log until the boundary. Fills did the same.

**Fix.** Whenever nothing can be undone and the log has doubled, it is squashed to one change for each row. So it stays within a few times the state. A slow block can be
undone throughout, but it only fills orders. Versions therefore share their ids, and a fill there keeps at most 1 KB, for which it pays gas. Logging single edits was
rejected, because one fill can lower what all 128 brackets have open. No hash or format changes.

**Test.** `a_block_does_not_keep_a_stakes_brackets_for_every_change_to_one`, which took 1.7 GB before.
