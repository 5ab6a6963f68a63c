# A FIX request just before a close was dropped

**Found by** a test of 0.7.0 from outside.

**How it showed.** A bot sent a mass cancel as it exited, and its orders stayed.

**Cause.** The end of the input dropped the session's line with its unsent requests. Sending those first was not enough: a gateway also gives up what a closed line has not had forwarded.

**Fix.** A client that hangs up is treated as one that logs out, so the line stays until its requests are answered. Its lease ends at once.

**Test.** `a_request_that_is_read_together_with_the_connections_end_runs`.
