# A live FIX session lost its orders to its own mass status

**Found by** a test of 0.7.0 from outside.

**How it showed.** A client read 50,000 statuses at 3,000 a second, and the venue removed all its orders as disconnected.

**Cause.** A renewal waited for the last one's answer, which is an event of the stream, behind all that the client had yet to read.

**Fix.** The lease is renewed by the clock while the client shows life, and its heartbeats are read while reports wait.

**Test.** `a_lease_is_renewed_while_its_answers_wait_behind_what_the_client_has_yet_to_read`.
