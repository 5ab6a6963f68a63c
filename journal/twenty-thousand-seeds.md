# Twenty thousand new seeds

A default run of the simulator takes a few hundred seeds, so it misses what happens once in thousands. This run took `SEEDS=88000000..88020000` on `eb6e69d8`, with debug assertions.
Ten seeds failed, none by losing data or giving a wrong answer.

| Failure | Seeds | Cause | Now |
|---|---|---|---|
| `StreamOrder` | 88000028, 88003421, 88006245, 88008048, 88008525, 88009763, 88011310, 88014869 | The simulator | Fixed. All eight pass |
| The backup is behind | 88002100 | The product | [Fixed later](bugs/damaged-checkpoint-held-the-backup-up.md) |
| `archive_short` stays | 88003547 | Slow recovery with the simulator's tiny segments | [Its cause was fixed later](bugs/fetch-stopped-at-each-segment.md) |

Runs were excused 44 times (0.22%, where 1% is allowed), and so not judged in full.

| Runs | Excuse |
|---|---|
| 25 | A client was away for longer than the archive keeps |
| 11 | A client had heard from a restore that was begun again |
| 7 | Too many restored folders were lost |
| 1 | Too few trusted replicas kept their tickets |

## A stream judged without its beginning

At the end of a run, the simulator reads each stream from every archive, and has it judged if one gave it whole. It keeps no item that only a replica which was made to err has given, since nothing could have put that item right.
When the sound archives had aged the first items out, that replica still counted as having given the stream whole. So the checker got a stream with no beginning, and reported `StreamOrder`.

The fault was the simulator's, from `cee7b3de`. Such a copy now counts as whole only if sound replicas have given each of its items too. Every stream that reached the checker whole still does.

## A damaged checkpoint on the shipper

In seed 88002100, a bit flipped in a checkpoint file of the replica that then began to ship the continuous backup. It rightly sent no damaged file. But it went on shipping the log, and checkpoints fall to whoever does that.
The backup had no earlier checkpoint, so it could not be restored within the 20 s that the simulator allows.

With that limit lifted for a trial, `backup_incomplete` was raised after 61 s, another replica shipped a checkpoint after 181 s, and every check passed. The script `RottenShipper` showed it in 2 of 30 seeds.

Three fixes were considered, and none was built.

| Fix | Cost |
|---|---|
| The others step in sooner | Several replicas would upload a large checkpoint that is only slow |
| The shipper gives up the log too | Where no other can take over, the newest blocks go unshipped |
| The shipper tells the checkpointer, which replaces the file | This removes the cause, but the checkpointer deals with such damage only when it opens or loads a checkpoint |

## Slow fetching from tiny segments

In seed 88003547, a replica came back after 131 s and caught up with 126 holes in its archive. It filled them steadily, and had five left when the 20 s were over.

The first guess was that each hole costs a round trip. But most took two, because a peer's answer stops at the end of a segment, and the simulator had drawn segments of 2,000 bytes. So about four blocks came in each round trip of 45 ms.
In trials, the same seed recovered in 9 s with the default segments of 32 MiB, and in 21.5 s with the small ones and no limit. Every check passed in both.

Neither the limit nor the sizes were changed. An answer [now goes on through segments](bugs/fetch-stopped-at-each-segment.md), but the seed draws another run by now.

## The seeds of 0.6.0

`SEEDS=97000000..97020000` ran on `a3223eb7`, in a release build and in batches of 250. None lost data or gave a wrong answer. 48 runs (0.24%) were excused. One batch had more than its own limit of three, and so failed.

Seed 97008483 failed with "the archives of replica 3 are short or wrong". Its log shows the simulator itself meeting an unreadable sector of that replica's disk at every look, and the replica meeting none after the storm.
By the code, `first_kept` reads a copy of the whole archive to learn what may have aged out, and gives up at such a sector. So the run could not be judged. The simulator was not changed, and the seed still fails.

## The seeds of 0.7.0

`SEEDS=107000000..107001500` ran on `98aaed1a`, in a release build. None of the 1,500 failed. Three runs were excused, because a client was away for longer than the archive keeps.
