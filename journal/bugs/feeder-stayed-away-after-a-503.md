# The feeder stayed away for a minute after a source's maintenance

**Found by** reading the code. A test then showed it.

**How it showed.** If a source kept answering 503 with `Retry-After: 1`, the feeder's pause doubled up to a minute. Marks would stay stale for that long after the source was back.

**Cause.** Any `Retry-After` was taken for a rate limit.

**Fix.** Only 429 and 418 are. After another status the pause grows to 4 s, or is as long as the source asks.

**Test.** `pauses_double_up_to_a_limit_and_are_at_least_what_was_asked`.

**Cost.** None.
