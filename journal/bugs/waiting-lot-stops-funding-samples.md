# One lot that waits for a jump stopped another market's funding samples

It was the cost of [an earlier fix](mistyped-price-stops-funding.md), and is described here as it is under rules 5.

**Found by.** An independent test of that fix.

**How it shows.** An account is long in one market, and bids for one lot 3% over the mark in another. Behind it, others bid deeply at 2% over. The first market's price is mistyped, and not corrected.
The second takes no sample until the first's mark is stale, which is after 5 s by default. A rate is the mean of the samples that were taken, so by default it lacks 5 s of an hour.
With an interval of one second, four intervals paid nothing in place of 0.25% each.

**Cause.** A sample that meets an order that waits for a jump is not taken, whatever lies behind that order.

| Way | Result |
|---|---|
| Pass over the order, and take the sample if the rest has the depth | Built. It mends this case. But with deep bids that wait at 2% over and others at 1%, a price that was corrected after two closes made a rate of 1,666 in place of 2,500. That trades a missing sample for a wrong one |
| Take it only if it is the same with and without the orders that wait | Chosen for rules 6. A waiting order of `funding_depth` at a better price still stops it, but nobody knows that sample until the jump has ended |
| Count the order | No taker can reach it, so in a real jump it would move funding at no risk |

**Test.** `a_bid_that_waits_for_a_jump_stops_funding_samples_only_if_it_would_change_them`.
