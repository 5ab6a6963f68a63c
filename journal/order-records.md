# An audit trail of orders

## The problem

A trial placed and cancelled five large spoof bids, and the permanent records had none of them. Only the archive did, which lasts 100 minutes at peak load.

## Who writes it

| Option | Verdict |
|---|---|
| Add orders to the permanent records | No. Every replica would write three times as much, keep it for good and back it up, and refuse orders when it ran out of room |
| A client that follows every account's stream | No. It needs 40,000 subscriptions and a cursor of its own, and the gateways pay |
| A stage that reads the replica's archive, on the records' grid of 100 blocks | Chosen. It sees only blocks that two replicas agree on. A file's name follows from its blocks, so there is no cursor, and replicas can share a store |

The archive does not wait for the trail, as it does for the permanent records. A store that is away would otherwise fill the replica's disk. The cost is a gap after a long outage, which an alarm names, and which a second writer avoids.

A gap is found from the files' names. That misses a store which has lost its oldest files, or all, so the data folder notes where the trail began.

A tester unmounted the folder for 50 s. The writer made it anew, went on, and never noticed the hole once the volume was back. It now looks for its last file before it writes the next, and takes a store that has become empty to be away.

Retention counts blocks, and not time. The continuous backup counts time, and so setting the clock forward deletes it. Blocks never come faster than ten a second.

After a restore we first meant to copy the kept rows out of the file that the restore cuts. But a restored venue's archive reaches 10 to 20 s before its checkpoint, so that file can be made again.

## What it costs

One run had 40,000 operations a second from 5,000 makers, on a busy machine and without link-time optimisation. Five replicas shared a folder. It gave 1.04 million rows, at 11 bytes and at most 0.9 µs of the writer's thread each.
From that we estimate 320 GB a day and a third of a core for `peak`.

## The queries

The first query for spoofing joined each fill with the account's pulled orders, which is quadratic for a large maker. Running sums gave the same 558 fills of 141,000 on that run's random traffic, in 4.6 s of processor time against 6.9.
So about 0.4% of innocent fills are listed. The query for wash trades listed none, in 0.2 s.

## One machinery for both stores

The first writer had its own short version of what the permanent records do for a store. It lacked the claim, the watch from another thread and the scrub, and each lack was a bug: see the files in `bugs` that begin with `order-records`.

| Option | Verdict |
|---|---|
| Make the trail a second `Recorder` with another schema | No. Most of that is about proving files against peers, copying them, indexing them and holding the archive back, and the trail must do none of those |
| Mend each bug in the trail's own code | No. That is how the two came apart |
| Share the parts that are about a store: `hosts::claim`, the check for neighbours, the marker of the history and the test of whether it runs, `Watch` and `Scrub` | Chosen. The trail's own test for a changed store, its timer for listing and its fixed start are gone |

The trail still hides abandoned files by its own rule of 15 lines. The records' `tidy` cuts a file at the restore's block, which needs their schema, and names hidden files in a way that 0.7.0's writer would not find again.

Listing the whole store each minute would have found lost files, but a year is 3 million names. The writer lists one folder of 256 files at a time. The files that its archive could still make again have a round of their own, since a round of a year takes three days and the archive lasts 100 minutes at peak. That costs a bucket about 9,000 listings a day. Checksums go at the records' pace of 4 MiB a second, in folders only.
