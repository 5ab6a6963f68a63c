# The simulator gave calls a window that its own scheduling used up

## Found by

The simulator, as seeds 7003576, 7005295 and 7006611 at `24fbebe`.

## How it showed

"No recovery: replica 1 does not answer queries", 20 s after the faults had ended.

## Cause

The message misled: the replica answered, the readings showed queued calls, and every other attempt then waits for new
readings. All three runs had scheduling delays of up to 8 ms for each step, which the calm does not end. In the one that
was traced step by step, the leader had drawn a settling window of 20 ms in place of the product's 85 ms. A commit and three steps
lie between a close and its trial, so the executor came about 25 ms after the close, and most windows settled no call or one. The owed windows
settled, as the seal promises, but about ten calls a second did not work off what the storm had queued. The other two
show the same pattern of calls for each boundary.

## Fix

The fault was the simulator's, since no replica can be given such a window. It is now at least five steps long, which is
40 ms in those runs, and stays 20 ms in the rest. The limit of 20 s is unchanged. Owing every window while a backlog
lasts was rejected: it would make orders wait for a slow executor every second. A failure now also names the problem before the last.

## Test

The simulator's seeds.

## Cost

None.

A second reading found that this also spared the storm. Half of the runs now draw the short window again, and their calm ends the slow steps instead.
