# A restore copied none of the records that only a cheaper bucket had

## Found by

A second reader of the fix for [a bucket's records](restore-left-a-buckets-records-behind.md).

## How it showed

A replica kept recent records in a folder, and older ones in a bucket. `restore` exited with 0, and the new store lacked the older ones.

## Cause

It copied from a bucket only if the backup held no file at all, and then only from the first.

## Fix

It copies what the backup holds, and then what that left in each of its buckets. What the store still lacks fails the command.

## Test

`test_a_restore_copies_the_records_that_only_the_cheaper_bucket_has`.

## Cost

Such a restore takes as long as the copy, and needs room for it. `--no-records` skips it, for a replica that will use the same bucket.
