# A wallet's quote was placed after its lease had ended, and stayed for good

**Found by** an independent test of makers, through outages and hung gateways.

**How it showed.** After an outage that was longer than the lease, a socket's new quotes stayed when it closed. A gateway that woke placed the quote of a maker that had long left.

**Cause.** Each of a wallet's actions has its own session, so the venue cannot tell that a quote was sent under a lease. The gateway sent a renewal ahead of it, but sent the quote whatever became of that. The venue may by then have forgotten the lease's session.

**Fix.** An order on a socket with a lease expires when the last accepted renewal could run out. So it runs only while the lease does, under any rules. That time is counted from the close before the renewal's block, since that block itself may have closed a whole outage later.
If the lease has run out, the socket waits for a renewal before it takes the next order, once in each `withinMs` at most.

The first version counted from the last block that the gateway had heard of when it sent the renewal, which spent two round trips. An independent test of the fix showed that a gateway 150 ms from the leader then expired a third of the orders under a lease of 500 ms.
At 500 ms every order waited for a renewal of its own, and a cancel waited 35 s behind them.

**Cost.** A client that wakes after its lease has run out waits one more block. With a lease of 500 ms, a far gateway can still expire a live maker's orders: 2 of 100 did at a round trip of 150 ms, on a busy host.

**Tests.** `test_a_gateway_that_wakes_places_no_quote_of_a_maker_that_has_left`.
