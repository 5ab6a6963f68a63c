# A hand-over of the lead failed if the successor was busy for a moment

## Found by

A reading of the code, after a test of the commands had failed once on a busy machine.

## How it showed

In a test of two voters, with the follower's disk held up for 0.6 s, `cluster hand-over` ended in doubt after 5 s, and the lead stayed. With the
follower unfit for as long, it was refused.

## Cause

A try gives the successor 150 ms, since nothing is logged meanwhile. The command made one, and then only waited.

## Fix

The leader tries again every 600 ms while it leads that term, and waits a second for a fit follower before it refuses.

## Test

`a_successor_that_misses_its_moment_gets_another`.

## Cost

A refusal comes a second later. A successor whose disk hangs delays blocks by 150 ms at each try, for 5 s.
