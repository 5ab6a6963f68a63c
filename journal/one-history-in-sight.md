# Records that any tool reads right

## The problem

Version 3 left every file where it was after a restore, and gave a recipe for leaving the abandoned rows out. Nobody's first
query uses a recipe, and the recipe was wrong once a restore of too early a backup had been followed by one of a later. In the
folder that the tests keep of that case, DuckDB finds six purchases where the venue has four, and pandas fails at `lineage.json`.

## Options

| Design | Verdict |
|---|---|
| A better recipe, as a view | Reasoned only. The query without it stays wrong |
| A column that marks abandoned rows, or rows that cancel them | Reasoned only. Files would change, or counts would be wrong though sums were right |
| Delete what is abandoned | Reasoned only. The next restore may be to a later backup, which needs it |
| Rename it out of sight, and cut the file that the restore falls in | Built |

pandas passes over names that begin with `_`, and DuckDB is asked for `*.parquet`, so all else has the first and lacks the second.
A file comes back into sight by a copy. In a bucket a rename is a copy and a delete, and two opposite ones at once could lose it.

## Blocks that a restore runs again

A restore keeps its backup's last entries, which the cluster may have replaced, so the stored file can be wrong for blocks that
the new history keeps. The lineage does not say which. But the backed-up replica cannot have recorded such a block, so its whole part is
still in the backup's archive. The parts near a restore are therefore made again if the archive has them, and are right if it does not.

One name can then have two contents. We first numbered them, and took the newest near a restore and the oldest elsewhere. A test that
went back to a history after leaving it got the wrong one. Now a file that is put away names the history that last saw it, and a
history takes the one that its nearest ancestor saw.

## A statement's day

A statement stopped at the first record dated tomorrow, so three seconds of fast clocks ended the day early.

| A day is | Why not |
|---|---|
| The records dated in it | They are not one run of blocks, so no two equities enclose them |
| Up to the last block dated in it | Clocks that are a day slow for a moment move this morning into yesterday |
| From its block with the earliest time | Chosen. Right clocks pass midnight at midnight, and wrong ones at any hour |

The first two were only reasoned about.

## Order ids

A fill did not name its order's id or tag, and a file must follow from its own 100 blocks. Recording every order that outlives its part
would have added rows in proportion to the resting orders, and a search back for each fill. So under rules 4 the fill names them.
The stored form keeps its bytes: its first field was an `Option`, and gained a third case.

## Pages among millions

A page decoded all of a subject's rows in a file. It now passes over row groups by their blocks, and stops when it is full. In the archive
it reads runs of blocks that grow fourfold. `docs/operators/records.md` has the times.

## The `parquet` crate's own reader and writer

We expected Arrow's builders and batch reader to replace most of the column code. Built in `86300b4`, they pass the same tests:

| | Own | Arrow |
|---|---|---|
| Lines in `table/` | 485 | 493 |
| CPU to record 30 s of 40,000 operations/s, three runs in turn | 1.01, 0.74, 0.78 s | 0.77, 0.80, 0.85 s |
| A page of 197 fills, in those runs | 6.6, 4.5, 3.2 ms | 10.3, 5.7, 3.9 ms |
| A page among 12 million in one file, four places, one run | 8 to 57 ms | 6 to 19 ms |
| More crates | | 9 |

The machine was overloaded, so the times show no difference that matters. The lines go into checksums, into fetching one row group, and into
sparse rows, and Arrow does none of those. The crate's row reader and its derive macro were not tried: they build every column of every row.
The own code stays.

## Members and rules

Their changes were log entries that put out nothing. The executor could tell them itself, but a change may come while a slow block
settles, and what waited for the next fast block would be in no checkpoint. So the leader logs the lineup just before a close.
