# A stopping gateway dropped a request that was on its way

**Found by** an independent test that routed by `/readyz`, as the runbook says.

**How it showed.** An order that arrived 50 ms after SIGTERM met a closed connection, so a planned restart put it in doubt.

**Cause.** The server's graceful shutdown closes idle connections at once, and nothing had warned their clients.

**Fix.** The gateway first answers every request with 503 and `Connection: close`, until none has come for a second, or for 5 s at most. It reads each body first, since closing over unread bytes resets the connection. A fixed wait of 5 s would slow every stop of an idle gateway.

**Cost.** A stop takes at least a second.

**Test.** `a_request_that_arrives_just_after_the_stop_is_told_that_it_had_no_effect`.
