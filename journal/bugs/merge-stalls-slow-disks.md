# On slow disks all replicas stalled at each merge

## Found by

An independent test of the log, consensus and disks.

## How it showed

With syncs of 40 ms, all five stopped executing for up to 23 s at boundary 900.

## Cause

A merge drops 600 runs at once, and each was removed with its own sync of the folder. The executor waits for the
checkpointer after 8 boundaries.

## Fix

They are removed together, with one sync.

## Test

`a_merge_drops_hundreds_of_runs_in_a_few_changes`.

## Cost

None.
