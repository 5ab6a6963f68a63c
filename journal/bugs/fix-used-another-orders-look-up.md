# A FIX session used one order's look-up for the next

**Found by** a tester of this round, on 0.7.0.

**How it showed.** A resent order traded twice, and a filled order was "no such order", just after a status request for an order that another session was placing.

**Cause.** The result of a look-up did not say which order it was about, and could outlive its message.

**Fix.** Results are kept by order.

**Test.** `a_look_up_serves_only_the_order_that_it_was_for`.
