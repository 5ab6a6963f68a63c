# `backup` misjudged which records it needs

## Found by

An independent test of the operator's tools.

## How it showed

It passed with no records at all if the replica named any bucket, and without files that peers had after `--records-lost-before`. After an upgrade from 0.2.0 that had been undone once, it never passed.

## Cause

It had a rule of its own: every block after the first file, less those before the flag's block, and none if a bucket was named.

## Fix

It goes by the replica's own list of the blocks that are due. The replica takes out of that what is given up and no peer has. What the backup lacks of them must be in the listing of its buckets, also for `verify`.

## Test

`a_backup_needs_the_records_that_are_due_and_no_others` and `fills_that_have_left_the_archive_come_back_after_every_disk_is_lost`.

## Cost

`backup` and `verify` need the bucket's keys once the archive has aged.
