# A log that had lost its restore's first entries ran the abandoned ones, if disks were then trusted

## Found by

An independent test of the fix for such logs.

## How it showed

Just after a restore, the batch with the `Branch` was damaged in three logs, and all five were started with `--trust-disk`. A damaged replica diverged, or stopped again and again with `fast block gap`.

## Cause

Such a log was cut back only to its last fork. Trusting had added a later one, so nothing was cut, and the abandoned entries had the very terms and indexes of the leader's.

## Fix

It is cut back to the first fork that it neither holds nor begins after.

## Test

`a_log_that_falls_short_of_its_history_keeps_nothing_past_the_fork`.

## Cost

None.
