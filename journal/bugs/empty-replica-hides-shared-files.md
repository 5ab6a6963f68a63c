# An empty replica put live files of a shared store away

## Found by

An independent test of the operator's tools.

## How it showed

A 0.3.0 venue with an old restore kept its records in a bucket. The first replica on the new build had an empty folder, and renamed the two files before that restore, which nobody could make again.

## Cause

The files near a restore are made again if the archive can, and an empty archive expects every block. The guard against that applied only to a store with a marker, and 0.3.0 wrote none.

## Fix

A shared store with no marker counts as showing the original history, so the guard applies.

## Test

`an_empty_replica_hides_no_file_of_a_shared_store_that_version_3_left`.

## Cost

None.
