# After a reboot, sound replicas wait for more than a majority

## Found by

A trial of the documents' limits.

## How it showed

After a power loss on all five, four sound replicas wait for the fifth. With two replicas down, a third whose host has
rebooted is no majority.

## Cause

A replica proves that its disk is current by a witness in `/dev/shm`, which a reboot clears. It then waits until it has
heard enough peers to bound what it may have forgotten.

## Fix

None is possible beside the promise that an old disk does not vote. A host that has rebooted, and one that was rolled
back with all its disks, hold nothing that tells them apart: whatever a witness on disk said would be rolled back too.

With replicas 4 and 5 down, an order may have been acknowledged by 3, 4 and 5. If 3 was rolled back, then 1, 2 and 3
hold just what they would hold had the order never been sent, and trading on loses it. After a power loss the same holds
for an order on the absent replica and on two that were rolled back. So the wait stays, and is in the README's known
issues.

## Test

`power_loss_needs_all_five` and `rebooted_third_is_no_majority` in `tests/known`, which are expected to fail.

## Cost

Availability, as above.
