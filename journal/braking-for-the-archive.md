# Slowing admission before matching pauses

## The problem

Matching pauses once the archive or the checkpoint is 80 blocks behind. On separate machines a flood then acknowledged almost nothing for 5 to 9 s, since those 80 blocks were large.
[Freeing the archivist](bugs/archivist-starved-in-the-idle-class.md) ended that for 40 s, but the archives still fell slowly behind, so a longer flood would meet the same pause.

## Options

| Option | Verdict |
|---|---|
| A limit of 4 blocks | Measured on separate machines. It only shortened the stalls, and cost a quarter of the throughput |
| Report the backlog to gateways as lag | Not built. Their window is a second's answers, and answers stay prompt until the pause |
| Brake by the leader's own backlog | Not built. One slow disk would slow the venue for good, where a pause makes that leader hand over |
| **Brake by the backlog that a majority has** | From 20 blocks on, the rate falls in a straight line from what it was, to nothing at 80 |

It never goes below 8 MiB a second, which is above the peak load. So stalled disks under any usual load refuse nothing sooner than they did. The price is that machines whose archives carry less than that still pause.

From the same 20 blocks on, hashing and checkpoints neither rest nor give way. Taking them out of the idle class altogether would give up what that gained in a crash.

## What is known

Only a model has run it: in `brake.rs`, archives that carry 50 to 95% of a flood never reach the pause, and every second lets in at least a third of what they carry. It has not met a flood on separate machines.

The flood's leader also kept the lead while it was paused. The simulator's `StuckArchive` does not repeat that, and we have not traced it.
