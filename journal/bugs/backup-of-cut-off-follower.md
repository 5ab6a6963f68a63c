# The backup of a follower that was cut off passed for whole

## Found by

A trial of the documents' limits.

## How it showed

A running follower was cut off, and the venue went on to fill an order. `backup` and `verify` of that follower exited 0, and after the restore the position was gone.

## Cause

`backup` judged the folder only against itself, and an old log is valid in every byte.

## Fix

For a folder that is in use, `backup` first waits until its log has committed a block that it did not have when the command began, and whose
time is after that moment. The first needs no clock, and rules out a replica that is cut off or frozen. The second rules out one that lags.

| Option | Why not |
|---|---|
| Ask a gateway | `backup` has no cluster file, and must work while gateways are down |
| Have the replica write down whether it is level | Earlier releases do not, and the word of a frozen replica stays true for ever |
| Only wait for the log to grow | A replica that is far behind grows fastest |

## Test

`a_running_replica_is_backed_up_only_with_all_that_the_venue_has_acknowledged`.

## Cost

A backup of a running replica takes a block or two longer. It fails while the venue has no majority, unless the replica is stopped first, and on a host
whose clock is further ahead than `--wait`. On a host whose clock is slow, a replica may lag by that much unnoticed.
