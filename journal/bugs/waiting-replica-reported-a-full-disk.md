# A replica that waited for its history reported a full disk

## Found by

A reading of the alerts against the status.

## How it showed

An empty, restored or trusted replica that waited for its peers gave 0 free bytes. After a minute of that `DiskLow` pages, just when an
operator follows the runbook, and its advice is to shorten the archive.

## Cause

Such a replica has no stages yet, and a small status of its own, which left the field at its default.

## Fix

That status measures the disk.

## Test

`an_empty_replica_that_waits_for_its_peers_ends_well_on_sigterm` now checks it.

## Cost

None.
