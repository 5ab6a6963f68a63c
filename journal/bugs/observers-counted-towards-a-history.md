# Observers counted towards the majority that decides between two restores

## Found by

A reading of the code.

## How it showed

The cluster file had dropped one replica, and listed two observers. Three of five voters were restored a second time. The other two went on
in the first restore's history, and the gateways stayed with them, so the venue did not serve.

## Cause

Of two histories that do not come from each other, the one with a majority of the voters stands. The voters were taken from the cluster file, and once that
has dropped a replica, any with `voter = false` may have replaced it. So all of those counted: three of seven were too few, and two voters with two observers enough.

## Fix

Such a replica counts only if the log gives it a vote. A gateway goes by what the replicas of its history report. An empty replica has no log, and still goes by the file.

## Test

`observers_do_not_raise_the_majority_that_a_second_restore_needs`.

## Cost

None.
