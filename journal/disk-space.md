# Sharing a volume, and trusting a sync

## The problem

Each replica sized its archive once, at its start, as half of the room that it saw. Five on one volume claimed
two and a half volumes, besides up to 256 MiB of old log and 1 GiB of old runs each. Once the volume was full none
could start, because opening the log writes, and retention ran only when a segment was sealed.

## Options

| Design | Why not |
|---|---|
| Replicas find each other through a file on the volume, and divide it | Knows nothing of other programs, or of containers that see different paths |
| Keep a fixed amount free, such as 1 GiB | Deletes all history on a volume with 900 MiB free, where a quiet venue could run for days. A replica that joins late never gets a share |
| Every limit is a function of what is free now | Chosen |

The first two were only reasoned about. In the third, the reserve that a replica keeps free grows with its own
archive, so the largest gives way first and shares even out without messages. Its other term is how fast the log
and the checkpoint have been growing. We first meant to use their size, but a quiet venue would then have dropped
its history for a reserve that it did not need.

`scripts/small-volume.sh`, with five default replicas on a 300 MiB `tmpfs` at 50,000 operations/s, one run each:

| Build | After the load | Filled from outside, and started with `--archive-mib 20` |
|---|---|---|
| `ae043ac` | All five stopped within 40 s | None starts |
| This design, a debug build | All five run after 60 s, with 51 MiB free and archives of 29 to 40 MiB; no violation | All five run, with 16 to 20 MiB each |

## A wrong guess

We assumed that dropping whole segments was fine enough. The volume that the old build filled showed otherwise: each
archive was a single segment of 30 MiB, and a retention of 20 would have dropped all of it. A file cannot be cut at its
front, and there was no room for a copy. So pieces now move out from the segment's end, and the file is cut after
each. Started on the old build's full volume, all five kept 19 MiB. New segments also grow with the archive, from 1 MiB.

## Failed syncs

A restart used to sync the log's last segment again, in case the last batch had not been. After a *failed* sync
that does nothing, since Linux has marked the pages clean. The simulated disk kept such pages dirty, so no test could
tell. With it corrected, the existing crash test of the log failed at its second step.

Reading with `O_DIRECT` would show what is really stored, but some file systems refuse it, and it throws away a good
batch. Writing the bytes again keeps the batch, and works everywhere. They are the bytes that were checked, not a
second reading, since the pages can be evicted in between. Names have the same gap between a rename and its folder's
sync, which could bring back a manifest that the log had been trimmed past, so a start syncs the folders too.
