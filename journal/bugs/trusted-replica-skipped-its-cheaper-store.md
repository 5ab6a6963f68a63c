# An emptied replica did not read the cheaper store that it was started with

## Found by

An independent test of the recovery from lost disks.

## How it showed

Each replica had its own `--cold-records`. After three lost disks a key that only those showed as revoked withdrew 9,000.

## Cause

The cheaper store was found only through a note in the replica's own, which went with the disk.

## Fix

The one that the flag names is read too. After a restore the replica's [addendum](latecomers-records-were-not-read.md) does the same.

## Test

`an_emptied_replica_reads_the_cheaper_store_that_it_is_started_with`, in `crates/kestrel/tests/promises/backups/trust.rs`.

## Cost

None.
