# A test backed up a replica that had not caught up

**How it showed.** `test_a_restore_copies_the_records_that_only_the_cheaper_bucket_has` failed once: `kestrel backup` said that another replica's folder went further.

**Cause.** The test restarts five replicas, kills them once the bucket has a file, and backs up replica 1. Any replica can write that file. Only four had become level, so the folder lacked
requests from before the restart, and the command rightly refused it.

**Fix.** The test passes `--accept-stale`, since it is about the records. Its assertion is unchanged.

**What failed.** We first blamed the order of the kills, but pauses between them did not reproduce it, since empty blocks make no folder stale. Keeping replica 1 away did.
Waiting with `cluster wait --replica 1` did not end in time. We think that it needs a gateway, and none runs then.
