# A mistyped price in one market took what a liquidation in another would have left

Fixed in part.

**Found by.** An independent test of [the fix for exits](mistyped-price-removes-an-exit.md), four times of four. That fix widened it.

**How it showed.** A maker was short in two markets, and its exit in the second bid 97.5. Another account bid 94.95. The first market's price was mistyped, the second's fell from 100 to 96,
and the first was corrected. A stranger's long of 1,000 failed meanwhile. The fund took it at 94.10, and it kept nothing. The bid at 94.95 would have left it 850, and the exit 3,400.

**Cause.** A taker that has passed an order that waits for a jump goes on only within 1% of the mark. That protects an order, which then just stops.
But a failing pool that stops is taken over at the end of its cushion, which is worse than any order that it was kept from.

**Fix.** A failing pool in the waterfall goes on to its limit. The fund's sales and a program's liquidation keep the stop: no takeover follows them, and they can try again.

**Test.** `a_mistyped_price_elsewhere_keeps_no_failing_pool_from_a_bid_that_can_trade`.

**Cost.** None known.

## What is left

The pool still passes the order that waits, and keeps 850 in place of 3,400. `known_liquidation_passes_a_waiting_bid` asserts that.

| Way | Why not |
|---|---|
| Fill the order | The jump may be real, and then [doubted money leaves](waiting-jump-let-money-out.md) through a friend's liquidation |
| Let the pool wait while it would pass such an order | Built. The long kept its 3,400. But when the price fell on to 92 after one close, the fund paid 2,100 where it otherwise gains 940 |
| The same, for a bounded time | That loss needs only one close, and a correction needs longer. A friend with one waiting lot at the top of the book could buy the delay in every real jump, when the fund can least afford it |

When the pool fails, nothing tells a mistyped price from a real one. So the fund's safety comes first: `an_order_that_waits_for_a_jump_delays_no_takeover`.
