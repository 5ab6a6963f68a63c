# A starved archivist stopped matching

## Found by

A test of 0.7.0 from outside.

## How it showed

On separate machines, the venue carried 1.8 million operations a second for 38 s, and then almost nothing for 5 to 9 s, again and again. 0.6.0 did not.

## Cause

Under strain the archivist rested around each close, and gave way in Linux's idle class. It ran for 38% of the time beside idle cores, and stored half of the blocks. Matching pauses once the archive is 80 blocks behind.

## Fix

The archivist never gives way, and skips its rests while two blocks wait. A build with just that change did not collapse on the same machines. A limit of 4 blocks only shortened the stalls, and cost a quarter of the throughput.

## Test

`the_archivist_keeps_its_share_under_strain` and `it_rests_within_and_between_blocks_unless_others_wait`.

## Cost

Under strain the archivist competes with orders for a core again. We did not measure that by itself.
