# A far gateway expired a live socket's orders

**Found by** an independent test of [the fix that ties a socket's orders to its lease](sockets-quote-outlived-its-lease.md).

**How it showed.** With a lease of 700 ms and a round trip of 650 ms, most of a maker's quotes got `Action already expired`, although its lease never ran out.

**Cause.** An order expired when the last *answered* renewal could run out. The renewals under way had already extended the lease, but the gateway could not know that.

**Fix.** Under rules 6 the venue checks. The order's request names the lease's session, and expires unless that lease is running. The order keeps an expiry, now at least 2 s after the last answered renewal,
since a renewal that an outage held up would otherwise revive the lease for the stale quotes behind it.

Counting on unanswered renewals lost: one can be refused, or find its session forgotten, and the quote would then rest for good. A new operation lost to a `Disconnect` after request 0, which never meant anything and needs no new protocol.

**Cost.** One more operation in each action with orders under a lease. Under rules 5 the orders still expire. A lease that is shorter than the round trip
really runs out before its first renewal, so its first order expires too.

**Tests.** `test_a_far_gateway_runs_orders_under_a_lease_that_is_shorter_than_its_round_trip`, `an_action_that_is_sent_under_a_lease_runs_only_while_that_does` and `an_order_outlives_what_is_known_of_its_lease_only_if_it_names_that`.
