# `restore` passed although the replica's own bucket lacked the backup's records

**Found by** an independent test of the runbook.

**How it showed.** An object was deleted after a backup that had left its records in the bucket. `verify` failed, but `restore` with that bucket as `--records` exited with 0. `records_short` came only once the new history had begun.

**Cause.** A bucket was checked only in the course of copying from it, and nothing is copied from a bucket to itself.

**Fix.** In that case `restore` lists it.

**Test.** `test_a_restore_fails_if_the_replicas_own_bucket_lacks_the_backups_records`.

**Cost.** One more listing of the bucket.
