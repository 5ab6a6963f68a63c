# A gateway's stall ended a live client's lease early

**Found by** an independent test of the native clients.

**How it showed.** A client had a lease of 30 s, and its only gateway was stopped for 5 s. Its quotes were pulled as that woke.

**Cause.** The client closed the silent connection, and the gateway took that for its end. [The fix for retired certificates](rotating-certificates-pulled-quotes.md) covered only that one reason to leave.

**Fix.** Whatever makes a client with a lease give a connection up, it keeps that open until the lease is renewed on another.

**Test.** `test_a_gateway_that_stalls_pulls_no_quotes_before_their_lease_ends`.

**Cost.** Up to 16 idle connections during an outage.
