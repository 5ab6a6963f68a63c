# A test copied notes from a bucket after they had been deleted

**Found by** CI.

**How it showed.** `test_replicas_share_a_bucket_and_catch_up_after_it_was_away` listed the bucket, and then could not fetch an object of `_recent-1/`.

**Cause.** The test assumed that every object lasts. Replicas delete their notes of the last seconds once a file of records covers them, as they should.

**Fix.** The test copies everything but those notes. It only ever read the copy's Parquet files, so it asserts what it did before.

**Test.** That test.

**Cost.** None.
