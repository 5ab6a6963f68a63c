# A resuming drop copy took 250 MB of its gateway

**Found by** a test of 0.7.0 from outside.

**How it showed.** Each drop copy that resumed a million events back grew by that much, and was then logged out.

**Cause.** Replies came on the stream's line, so a session that awaited one had to decode all that lay before it.

**Fix.** Queries have a line of their own, and no more than 4,096 events are read ahead.

**Test.** `a_copy_that_waits_for_stories_leaves_its_stream_with_the_shard`.
