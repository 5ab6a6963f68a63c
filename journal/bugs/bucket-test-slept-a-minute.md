# The test of a shared bucket slept for a minute, and sometimes ran out of time

**Found by** timing each step of `test_replicas_share_a_bucket_and_catch_up_after_it_was_away`, which had failed once, on two busy cores.

**How it showed.** Over a third of about 30 runs took about a minute longer than the rest. None of them failed, so that this caused the one failure is an inference.

**Cause.** The test went on once MinIO listened. Until MinIO is ready it answers 503 with `Retry-After: 60`, which the test's client obeys. After the outage, that one look used up the whole 60 s that the replicas have to catch up.

**Fix.** The test waits for MinIO's health page. It also waits for the start's `records_away` to end, which had passed for the outage's, and takes no empty status for one without alarms.

**Test.** The same, with its limits unchanged.

**Cost.** None.
