# Saving 9 GB without touching it

## The problem

A checkpoint is due every 10 s, and must not show in the order tail. Copying the state, or forking to
share it, takes time in proportion to its size. Five replicas on one machine also share one disk.

The figures are from a real folder: 100 million resting orders, 9.1 GB in memory, under peak load on a
busy 32-core machine.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Walk the live state and write it whole | 100 million records and 1.4 GB every 10 s on each replica, and versions in the books so that matching can go on | Not built |
| A general LSM store | Its own threads, files and clock, which the simulator cannot tear, and a snapshot to pin for each transfer | Not built |
| One base, plus runs merged into a new base | A second base of spare disk, and one burst of 1.4 GB | Not built |
| A base in key-range shards, each as of its own boundary, plus one run for each boundary | One run of 6.7 MB a second; merges of 16 MiB that take 250 to 340 ms each | Chosen |

The hash already needs each boundary's net changes, sorted and off the matching thread. Writing those
down is the whole checkpoint: committing one is a sync of the archive and a 2 KB manifest, 3 to 15 ms at
the median.

## The property that did the work

A run sets and deletes; it never adds or subtracts. So a shard may be overlaid with runs that it already
includes, and shards need not agree on a boundary. Three things followed at no cost:

- Merging takes one shard at a time, and busy key ranges more often than cold ones.
- A transfer pins nothing. When its source dies or merges a file away, it takes the remaining keys from
  another manifest, whose shards may be cut elsewhere and be newer.
- A backup can read a folder that is in use, with the same code as a transfer.

It has one condition: a run must keep its deletions, even of a record that came and went. That is why
runs are never merged with each other, only into shards.

## Compression

852,000 resting orders from that folder, in pages of 64 KiB. Times are for one order.

| Encoding | Bytes | Compress | Expand |
|---|---|---|---|
| Plain records | 23.7 | | |
| LZ4 | 13.6 | 65 ns | 7 ns |
| Shared key prefixes | 16.7 | | |
| Shared key prefixes, LZ4 (e420851) | 13.6 | 54 ns | 9 ns |
| zstd 1 | 11.0 | 97 ns | 37 ns |
| Shared key prefixes, zstd 1 (68b9590) | 10.7 | 65 ns | 27 ns |

Two guesses were wrong. Prefixes were meant to shrink the files, but LZ4 finds the same repeats; what they
save is the compressor's time. And LZ4 was picked as much the quicker, but these records are mostly short
varints that it searches in vain, while zstd's entropy coder gains a fifth for 11 ns more. Expanding
happens on threads that run ahead of the load, so zstd won.

## What loading costs

Reading, merging and hashing all 100 million records takes 5.9 s on four threads, with 161 runs on top of
87 shards. Building the books from them took ten times that, so the format was never the limit. See
[catching up](catching-up.md).

## Damage

A damaged checkpoint is discarded whole and fetched again, since the replica cannot run without it anyway.
The archive needed something else. The simulator showed that a flipped bit there was never repaired, so each
one silently removed a copy of those fills. Clearing and refetching was the obvious cure, and a dangerous
one: clients retry a failed read on each replica in turn, so flips in *different* places on all five would
have had all five clear at once. Pages depend only on their block's items, so a peer's copy encodes to the
same bytes, and the replica now writes those over the damage and drops nothing (fbf92ca).
