# A restore did not read the cheaper store, so a revoked key worked again

## Found by

An independent test of what a restore does to keys.

## How it showed

With `--cold-records`, files that told of a revocation and a new account had left the replica's folder. After a restore,
or `--trust-disk`, the key withdrew 9,000 and the number was given out again.

## Cause

Both read only the replica's own store.

## Fix

They follow that store's note of where its files have moved to.

The same test found that five seconds of errors from a bucket had the same effect on `--trust-disk`, which took a store
that was away for empty. It now waits for the store, and also for a cheaper one that is not mounted,
which a further test found. That test also lost the note with its disk, so a backup now names the cheaper folder too.

## Test

`a_backup_knows_the_cheaper_store_that_outlives_its_replicas_disk`,
`no_history_begins_while_a_founder_cannot_read_its_records`, and
`revocations_that_moved_to_a_cheaper_store_stay_too`.

## Cost

None.
