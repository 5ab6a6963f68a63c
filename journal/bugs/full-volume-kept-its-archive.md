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

**That is only a part.** In the first test the other program takes all that the archive gives up, and what is left is not yet recorded. The replicas then
still wait, with 8 to 30 MiB of log of which some is kept only for peers. Trimming that takes a write, and the ballast has gone to the other program. Holding the
ballast back until nobody else takes freed space was considered, but replicas that share a volume would take each other for that somebody.
`a_volume_that_is_full_to_the_last_byte_still_keeps_the_log_that_a_trim_would_free` asserts that this is still so.

## Test

`recorded_blocks_give_way_on_a_full_volume_though_the_archivist_waits_in_a_write`. On processes, with a volume that is filled at once, two of five
replicas had kept over 35 MiB before, and now none kept more than its unrecorded 7.

## Cost

None.
