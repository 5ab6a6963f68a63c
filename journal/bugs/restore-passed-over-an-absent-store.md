# `restore` exited 0 although it could not read the later records

## Found by

A reading of the restore's code.

## How it showed

With the bucket away, `restore` printed one line and succeeded. Keys that only the bucket knew as revoked worked again.

## Cause

A store that the backup names may be gone for good, so no failure counted.

## Fix

It fails, and `--partial` says that the store is gone for good.

## Test

`a_restore_fails_if_it_cannot_read_the_records_that_came_later`, in `crates/kestrel/tests/promises/backups/rights.rs`.

## Cost

A restore needs its stores, or the flag.
