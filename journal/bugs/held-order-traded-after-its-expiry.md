# A held order traded after its expiry

**Found by** pausing all five replicas for 8 s, 35 ms after an immediate order with an expiry of 1 s was sent.

**How it showed.** The order filled, and the fill's time was 7 s past the expiry. With no fault, a fill could be up to one block late.

**Cause.** A request's expiry was checked once, on arrival, against the time of the block before. Its held orders then matched at the close, whose time their fills bear.

**Fix.** Under rules 7 the close checks the expiry against its own time, before the first turn, and the order is rejected at its turn. An order that has kept another's turn needs both requests to be in time.

Removing such orders before the turns, as those of a revoked key are, was the other way. An HTTP answer would then have said that an order rests which never did, and `Removed` would have needed a new reason.

The HTTP gateway took an answer that begins with `Expired` to mean that nothing of the action ran. That is no longer so if a quote follows the taker, so it now looks at every result.

That fix missed the two other deadlines. After the same pause, an agent's order filled 5 s after the agent's end, and a quote 5 s after its dead-man time, because the close dealt with both after the turns. It now treats an expired agent as a revoked key, and fires the switches, before the first turn. A switch is thus a cancel-all at the end of its block's requests.

**Tests.** `no_held_order_trades_after_its_expiry`, `no_held_order_trades_after_its_agents_end` and `no_held_order_trades_with_a_quote_after_its_dead_man_time`.

**Cost.** An expiry that is under 100 ms away now mostly rejects a taker.

**A regression on the way.** An order that can rest is told as placed on arrival, so one that its turn rejected was at first removed as `ReduceOnly` or `Unfilled`. Its answer then said rejected, and `orderStatus` canceled.
Guessing from "untouched, and ended in its own block" would have mislabelled accepted orders. So `Removed` got the new reason after all, `Rejected`, with the old two as its stand-ins.
That was not enough: such an order's placing still hid an accepted namesake, so a filled close read as rejected after a retry. Look-ups now pass over it, and sockets fold its two events into one refusal.
