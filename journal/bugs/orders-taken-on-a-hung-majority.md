# Orders were taken while no majority could store them

## Found by

An independent test of the log, consensus and disks.

## How it showed

With two followers down and a third's disk hung for 25 s, ten of ten orders were taken, left in doubt, and run when the
disk came back.

## Cause

A follower answers heartbeats without its disk, and the leader counted those answers as a majority.

## Fix

A leader that has committed nothing for 2 s tells gateways that it does not lead. It keeps its term, so service is back
with the first commit. One second was rejected, since a sync that takes so long once is ordinary on a shared volume.

## Test

`a_leader_whose_majority_answers_but_cannot_store_takes_no_orders`.

## Cost

When every disk pauses for over 2.7 s, new orders are refused instead of delayed.
