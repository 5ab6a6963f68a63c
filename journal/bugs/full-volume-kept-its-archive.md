# A replica on a volume that was filled from outside gave up none of its archive

## Found by

An independent test of the core under disk faults.

## How it showed

Another program filled five volumes under load, and stopped a second later. All five replicas waited for room for good, some with 35 MiB of archive whose
records were stored. A restart with no room added brought the venue back.

## Cause

On a full volume a write waits. The stages that make room do that between their writes, so they waited too. And cutting a large segment down copies its
end, which was meant to keep less on a full volume, and waited instead, with the whole segment still there.

## Fix

The monitor, which writes nothing, drops the oldest recorded segment each half second while the volume is full. That takes no write. The copy of a segment's end does not wait.

That alone left the replicas waiting with 8 to 30 MiB of log, of which some was kept only for peers. Trimming it had three obstacles:

| Obstacle | Cure |
|---|---|
| The archivist said how much old log may stay, and it waited in a write | The monitor says so |
| The log's writer waited inside a batch, ahead of any trim | Its writes fail at once. It keeps them and reads its mail, and a trim overtakes them |
| The trim itself takes room | A file of 16 KiB is kept for it, and is renamed to be the next segment |

Removing that file, as with the ballast, would hand its space to whichever writer tries first. Removing segments with no trim would look like damage at the next start.
A file system that copies on each write may refuse even the reserve, and the replica then waits as before.

## Test

`recorded_blocks_give_way_on_a_full_volume_though_the_archivist_waits_in_a_write`. On processes, with a volume that is filled at once, two of five
replicas had kept over 35 MiB before, and now none kept more than its unrecorded 7.

`a_trim_frees_a_volume_that_is_full_to_the_last_byte_and_no_crash_within_it_loses_an_entry` covers the log.

## Cost

16 KiB in each data folder.
