# A hung maker's backlog renewed its lease

**Found by** a test of 0.7.0 from outside.

**How it showed.** A maker with a lease of 500 ms posted 1,000 reads on its WebSocket, and hung. Its bid traded 3 s later.

**Cause.** Each message counted as a sign of life when the gateway got round to it. FIX did the same, and also excused a client that it was not reading.

**Fix.** `Pulse` has the one rule for both: input proves life as of when its socket was last empty, and the answer to a ping as of that ping. So that a live client's answers are not stuck behind its posts, a socket with a lease is read 1 MiB ahead.

**Cost.** A live client loses its quotes if more than that waits for longer than its lease.

**Test.** `input_that_has_waited_proves_life_only_as_of_when_it_began_to`, `a_backlog_renews_no_lease_unless_it_answers_a_recent_test` and `test_a_backlog_keeps_only_a_live_makers_quotes`.
