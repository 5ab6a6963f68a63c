# Idle connections without a certificate stopped a replica

## Found by

An independent test of the log, consensus and disks.

## How it showed

With 1,024 open files, 1,100 silent connections to its port ended a replica with `Too many open files`.

## Cause

Every accepted connection held a file for the 3 s of a handshake, without a bound. Storage opens files all the time, and
a failure there is fatal. Three places listened in this way: the replica, its lobby, and its trial of a new build.

## Fix

All three now use `Door`, which keeps at most 128 unfinished handshakes and ends the oldest for a new one. Refusing the
newest instead would have let 128 strangers shut every peer out. The count is kept in the loop that accepts, and
includes those that were ended and not yet reaped; in the handshake's own task it would have lagged behind a burst. The
service file also raises the limit, for links that do have certificates.

## Test

`strangers_cannot_take_a_replicas_open_files`. Without the fix the replica is dead before all 400 have connected.

## Cost

Over 128 handshakes at once make some nodes dial again, 50 ms later.
