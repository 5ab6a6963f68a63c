# A test backed up the replica that it had killed first

**How it showed.** `test_a_restore_copies_the_records_that_only_the_cheaper_bucket_has` failed once: `kestrel backup` said that another replica's folder went further.

**Cause.** The test kills five replicas in turn, and backs up the first. If the others log anything in between, that folder is stale, and the command rightly refuses it.

**Fix.** The test passes `--accept-stale`, since it is about the records. Its assertion is unchanged.
