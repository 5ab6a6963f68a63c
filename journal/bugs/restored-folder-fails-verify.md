# `verify` failed on a folder that had just been restored

## Found by

An independent test of the fixes to restores and backups.

## How it showed

A folder that was restored to its replica's usual path was said to end before what its replica had synced.

## Cause

The check of a log's end spares restored folders. Restores under rules 4 gained a second standing at the same time, so the old folder's witness judged the new one.

## Fix

Both standings are spared.

## Test

`a_folder_that_is_restored_where_its_replica_ran_verifies`.

## Cost

None.
