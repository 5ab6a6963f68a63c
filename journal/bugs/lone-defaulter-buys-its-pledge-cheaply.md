# A defaulter who bid alone bought its pledge cheaply

**Found by.** An independent test of the lender.

**How it showed.** After a gap, the only bid was the borrower's, 4.5% under the mark. The third call of `Enforce` sold to it.

**Cause.** The pledge was sold into whatever bids there were, up to 5% under the mark.

**Fix.** An [enforcer buys the shares](../enforcing-by-purchase.md) in an auction that starts at their value, and stops at 2% of their positions. A supplier's 100,000, which had become 82,560, now
keeps 93,000 if anybody buys at once, and 88,360 if nobody outbids the defaulter.

**The first attempt only narrowed it.** The band had widened by 1% a second. In 0.4.0, beyond 2%, a sale gives up only as much as the pledge has lost since the first try, and 1% for every ten minutes.
So a wider bid wins only if nobody betters it while the price runs on, or for a long time. That is the insurance fund's own risk.
The clock starts only when the borrower's spare collateral no longer pays, so it cannot be run down ahead.

A fixed 2% lost: with honest bids 3% under the mark, suppliers would lose the whole loan in a slide. Refusing the borrower's bids lost, since
a second account defeats it, and a program cannot see who bids. Widening by the caller's part of the pool lost, since a pool of small
suppliers could never sell.

**A second attempt failed.** The fixed 2% was then built, so that the pool keeps whatever the book will not buy nearer the mark. The loan was 49,000 on a vault 2.9 times long, short
after a gap, with one bidder and a call of `Enforce` every ten minutes. A walk moves the mark 1.5% of its first price up or down at each step, and its figure is the mean of 100 seeds.

| Bids under the mark | Price | Suppliers lose in 0.4.0 | With a fixed 2% | Walks that lose over 40,000 |
|---|---|---|---|---|
| 3% | Slides | 16,860 | 49,000 | |
| 3% | Walks | 11,267 | 11,753 | 0, against 23 |
| 4.5% | Slides | 20,340 | 49,000 | |
| 4.5% | Walks | 14,471 | 26,240 | 0, against 46 |

The bidder at 4.5% then gains nothing, but suppliers lose more than it took, since the vault runs out of margin. It was undone. No rule can do both: a defaulter's second
account and an honest maker leave the same book, so whatever sells to the one sells to the other.

**Test.** `a_defaulter_whom_nobody_outbids_gains_at_most_the_pools_discount`, `defaulters_and_their_friends_take_no_more_than_the_discount`,
`nobody_gets_a_discount_at_suppliers_cost_that_others_could_not_outbid`.

**Cost.** If no buyer is content with 2%, the pool keeps the pledge [until it falls further](../selling-in-a-slide.md).
