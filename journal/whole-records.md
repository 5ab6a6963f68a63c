# When a replica has its records

## The problem

The records had their own threads and their own messages, and nothing that guards data asked them anything. Two faults followed.
With two new replicas still copying, the runbook's steps removed three voters, and the loss of two more disks took every old record.
The alarm then cleared after 21 s, because "what I lack" meant "what a peer has offered in the last 20 s". And two replicas that
were still copying agreed that the old blocks had never been recorded, which a gateway passed on.

Both come from one gap: a replica could not tell a missing file from one that never existed, since a venue may be older than its records.

## What should be there

| Design | Verdict |
|---|---|
| Everything from block 1 | Reasoned only. A venue that began under release 2 would never be ready |
| The first recorded block, in the replicated state | Reasoned only. It needs an activation, so it does nothing during the upgrade, and a replica that was long away under release 2 records old blocks with a gap after them that nobody ever had |
| A set of blocks never recorded, which only shrinks | Reasoned only. A blank disk that settles it too early spreads an empty set for good |
| A set of *due* blocks, which only grows | Built |

A block is due once any store has had it, or once a level replica has run it under rules that every voter records under. The second
half makes the set one open-ended run, so it is written about once in a folder's life. It lives in the data folder and not in the
store, because it matters just when the store is gone. A gap counts as never recorded only after a majority of voters has been heard.

When no replica has a due file, waiting gains nothing, and the archive's rule would call the replica whole. We kept it not ready.
Unlike the archive's blocks, a copy may be in a backup, and only the operator knows. So giving up is an explicit flag.

## Whole, and fit to lead

Our first plan was one flag. But that flag also picks successors and orders elections. Copying a year of records takes days, and a
shared bucket fails for all five at once, so a bucket's outage would have cost every failover 600 ms and stopped every handover.
Consensus now hears both. On link version 3, which has one, a replica that is not whole says that it is unfit.

The verdict is the archivist's, not the recorder's. The recorder blocks on its store, and while it does, the replica may skip blocks
that peers have aged out. A verdict from it would be stale. A list of what it has stored can only be too short.

## Unreadable sectors

| Design | Verdict |
|---|---|
| Count `EIO` as damage wherever damage is handled | Reasoned only. Salvage reads a whole file, so it would lose all of a segment for one sector, and the log has four such readers |
| The disk gives filler for the sector | Built: 60 lines, and no store changed |

Every stored byte has a checksum, so filler is found like a flipped bit. The price: a device that fails reads for a moment while it
takes writes makes the replica rebuild data that was sound.

## In the simulator

Files have 100 blocks, and a storm lasted under 90. A smaller grid would have put a parameter into every name. Instead three runs in
ten are first left calm for 11 to 20 s with an archive of 15 or 40 kB, which also runs the real timers. A client that is then away for
longer than the archive keeps ends the run early, as about one seed in 500 does.

An archived block that was never confirmed, and that peers have aged out, was at first dropped, since their records have it. A seed
then lost the one peer before its file was copied. The block now goes only once the replica's own store has that file.

The first 500 seeds found that a replica could be ready and yet answer no page for 20 s: it had copied a later file and was waiting
for its turn to make earlier ones, and pages read the archive only after the last file.
