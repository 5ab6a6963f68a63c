# An account traded out the money that a halt held back

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** With nothing withdrawable, it turned a position in another market round 46 times, each time 1% in a friend's favour. The halted market
reopened lower, and the fund lost 126,320.

**Cause.** A resting order's fill near the mark ignores doubt, so that a wild price takes no order from the book. An order that looked like a close
when it came in could so open a position later.

**Fix.** Only an order from before the doubt may open on that ground, and those are bounded by the margin that they had. Counting the side's other orders
at entry lost, since a reduce-only order can close the position under one. Refusing plain closing orders lost, since that is how people close.
A first version took the last order at the last fresh waterfall, and so removed bids that came just before a wild price.

**Test.** `an_order_opens_nothing_that_a_halts_worst_price_leaves_without_its_backstop`. [One rule](../one-rule-for-fills-under-doubt.md) has since replaced this fix.

**Cost.** One more number in a market's record. A maker that is short of margin by its doubt loses its newer orders as they are met.
