# The log on disk

## The problem

Every acknowledgement waits for one sync of this log on three replicas. After a crash it must also say
truthfully what was promised, and the simulator must be able to tear it.

## One append-only stream

Entries, hard state, overwritten suffixes and trims are all records in one stream of batches. A separate
file for the vote would cost a second sync, and allow a commit index that disagrees with the entries.
That matters more than it seems: members change when a change *commits*, so a restart must not forget
the commit that came with the next change.

Each start begins a new segment. Appending after a torn batch would be cheaper, but the torn batch's
intact records would still be lying behind the new one.

## A torn tail or damage

Our first plan was to keep entries' identifiers apart from their bodies, so as to tell the two apart.
Batch numbers do most of that: a batch is synced before the next begins, so a bad one with a later one
behind it is damage. They cannot judge the last batch. But the witness that detects old disks can (see
[rejoining](rejoining.md)), and without a witness the replica does not trust its log anyway. So the
format needs nothing more. A test flips a bit in every byte of a log and removes each segment in turn:
each time the log is whole, or is marked as lost.

Checksums are seeded by a random salt per segment. Otherwise old records in a reused file would be
valid, and a client could send an order that looks like a later batch.

## Growing, pre-writing or reusing files

We expected pre-written files to win clearly, since a sync inside a file writes no metadata. Five logs
on one disk, each syncing 48 KiB every 5 ms (`cargo bench -p kestrel-log` at 06f4601; 32 cores of an
AMD EPYC virtual machine; three runs):

| Segments | p50, ms | p99, ms | Worst, ms |
|---|---|---|---|
| Grown by appending | 0.48, 0.60, 0.55 | 1.18, 1.29, 1.26 | 2.6, 3.3, 3.8 |
| Zeroed ahead by a thread | 0.43, 0.47, 0.44 | 2.19, 2.07, 2.25 | 3.2, 3.8, 5.9 |
| A trimmed one, reused | 0.49, 0.42, 0.40 | 1.03, 1.02, 1.17 | 4.2, 3.2, 45.3 |

The guess was wrong. Zeroing saves a tenth of a millisecond at the median, doubles what is written, and
nearly doubles the tail, which is what we care about. 424e5d7 removed it. Reuse is a little better than
growing, costs ten lines, and is what a replica does once it has begun to trim. We did not find the
cause of the one 45 ms write. A disk with dearer metadata may rank these differently.

## Zeros again, in the lull

A disk with dearer metadata turned up: there an append and its sync took 0.87 ms at the median and 3.96 at p99, against 0.63 and 2.31 inside
the file. `O_DIRECT` gave 0.56 at the median, too little more for its alignment rules. The thread above wrote its zeros whenever it liked, in the way of
the syncs that count. Now the log's own writer does so just after a close, when no answer is near, and starts a new segment then
too (1ae3adc). It keeps up to three trimmed segments, since a checkpoint trims several at once and a reused one needs no zeros.
At `peak` a close committed in 1.5 ms against 1.8 at the median, in single runs. It [did not show in p99](peak-latency.md#towards-104-ms).
