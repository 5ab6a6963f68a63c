# Keeping records for good

## The problem

Fills lived only in the archive, which drops its oldest blocks: after about 100 minutes at peak load. No fill named its
counterparty, funding reached a stream only at the next fill, and custody had to follow every account to see withdrawals.

All figures here are from one 32-core machine that other work kept at a load of 60 to 150. CPU times mean something there; latencies are upper bounds.

## Who holds the copies

| Design | Verdict |
|---|---|
| One exporter that follows a gateway, with a stored cursor | Reasoned only. A new process to deploy, so an upgraded venue would have no records. Its cursor and its files can disagree after a crash, and its folder is one disk |
| Three named folders that any replica writes | Reasoned only. Across machines that needs network mounts, so it cannot be a default |
| Each replica fills a store of its own, and trims only behind it | Chosen |

We expected to need gossip about how many copies exist before a replica may trim. We did not: if each replica keeps every block
in its own log, archive or store, the records have as many copies as the log had. Peers are needed only to refill a new disk.
That argument fails if two replicas are given one folder, which the first version allowed. A folder now names its owner.

A refusal of new risk needed no new message either, since gateways already poll every replica's alarms.

## Exactly once

Files are cut on a fixed grid of 100 blocks, and named by history and range. Cutting by size would give fewer files on a quiet
venue, but replicas whose archives start in different places would cut differently and overlap in a shared bucket. One table
with a `kind` column makes a part one file, and so atomic without a manifest. The price is 8,640 files a day; an empty one has 775 bytes.

Merging small files into large ones would help readers, but no folder or bucket swaps many files for one atomically, so a query
over `*.parquet` could count a fill twice. Files therefore never change, and an index beside them says where each account has records.

The library writes no page checksums, and a panic in its decoder would stop the replica. So each row group and the footer have
a checksum of ours, which is tested before anything is parsed.

## Who makes a file

CPU time of all five recorders in `scenarios/peak.toml`, against that of making the same run's files once with the `cost` example:

| Design | Commit | All five | Once | Ratio |
|---|---|---|---|---|
| Every replica makes every file | `393db62` | 29.4 s | 5.7 s | 5.2 |
| Two make it, and the others copy it if the bytes agree, or make it after 6 s | `15a5a76` | 22.7 s | 5.7 s, of the run above | 4.0 |
| The same after 20 s, with a maker judged alive by its replica's notes | Kept | 11.9 s | 4.9 s | 2.4 |

The second was meant to give 2. But a recorder says nothing while it encodes, and encodes slowly when cores are scarce, so the
others took it for dead and joined in just when that hurt most. One maker would be cheaper still, but its bad memory would reach
every copy. A profile of a maker is flat: about 40% decodes the archive, and no function of Parquet's takes 3%.

We feared that one 17 MB write and sync would hold up the log's syncs. In a small experiment the slowest sync beside each file took
6 to 10 ms, against 4 to 6 with the file synced a megabyte at a time and 1 to 7 with no file. That is one sync in ten seconds, so files are not paced.

## Reading a page

The worst case is an account with one fill in each of 2,000 files. On a month of small files, four reading threads took 440 to 500 ms
for it, and eight take about 220. An index that held sparse accounts' rows themselves would cut that further, and would help a bucket most, but
could double what is stored. It was only reasoned about.

Replicas' stores are never equally far on, and a gateway passes on only equal replies. So a page reads the rest from the archive, and shows nothing of where the store ends.

## The ledger's events

Funding moves one index per market, which is why a close costs nothing per position. Paying everyone at that close would undo that,
so a round pays 2,000 accounts and positions a close. Such a close takes 0.3 to 0.6 ms, with 2,500 holders or 250,000; the one that
starts the round took 3.2 ms with the latter. Leaving the engine alone and computing payments in the recorder would have given it state, and so a cursor.

A statement needs a starting point. Adding up from the first block takes longer each day, and is impossible for a venue that is older
than its records. A running balance in every fill would cost the order path. So the same round tells each account its balance once a
day, which also lets a statement check itself.

Marks are told when they change, which needs the marks at a block's start. That is in no stored record, and a replica that takes a
peer's changes moves marks without a close. It would have told of them a second time, had `apply_records` not been made to forget them.
