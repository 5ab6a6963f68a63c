# A restore into another store copied none of a bucket's records

## Found by

An independent test of the operator's tools.

## How it showed

A venue's records were in a bucket. Its backup was restored with the default store. `restore` exited with 0, and the folder had no records.

## Cause

Such a backup holds no file and only names the bucket. `restore` copied only what the backup held.

## Fix

If the backup holds none, and the replica's store is another place, `restore` copies them from the bucket. What it cannot get counts as lacking. That also gives a drill a store of its own.

## Test

`test_replicas_share_a_bucket_and_catch_up_after_it_was_away`.

## Cost

Such a restore takes as long as the copy. `--no-records` still skips it.
