# A wallet's quote was placed after its lease had ended, and stayed for good

**Found by** an independent test of makers, through outages and hung gateways.

**How it showed.** After an outage that was longer than the lease, a socket's new quotes stayed when it closed. A gateway that woke placed the quote of a maker that had long left.

**Cause.** Each of a wallet's actions has its own session, so the venue cannot tell that a quote was sent under a lease. The gateway sent a renewal ahead of it, but sent the quote whatever became of that. The venue may by then have forgotten the lease's session.

**Fix.** An order on a socket with a lease expires when the last accepted renewal could run out. So it runs only while the lease does, under any rules. That time is counted from the gateway's last block before the renewal, since the answer's block may have closed a whole outage later.
If the lease has run out, the socket waits for a renewal before it takes the next order.

**Cost.** A client that wakes after its lease has run out waits one more block. With a lease of 500 ms, an order that queues for over 200 ms may expire.

**Tests.** `test_a_gateway_that_wakes_places_no_quote_of_a_maker_that_has_left`.
