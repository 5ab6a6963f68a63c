# A defaulter who bid alone bought its pledge cheaply

**Found by.** An independent test of the lender.

**How it showed.** After a gap, the only bid was the borrower's, 4.5% under the mark. The third call of `Enforce` sold to it.

**Cause.** A sale's band widened by 1% a second, which is too fast for a supplier or a maker to answer.

**Fix.** Narrowed. Beyond 2%, a sale gives up only as much as the pledge has lost since the first try, and 1% for every ten minutes.
So a wider bid wins only if nobody betters it while the price runs on, or for a long time. That is the insurance fund's own risk.
The clock starts only when the borrower's spare collateral no longer pays, so it cannot be run down ahead.

A fixed 2% lost: with honest bids 3% under the mark, suppliers would lose the whole loan in a slide. Refusing the borrower's bids lost, since
a second account defeats it, and a program cannot see who bids. Widening by the caller's part of the pool lost, since a pool of small
suppliers could never sell.

**A second attempt failed.** The fixed 2% was then built, so that the pool keeps whatever the book will not buy nearer the mark. The loan was 49,000 on a vault 2.9 times long, short
after a gap, with one bidder and a call of `Enforce` every ten minutes. A walk moves the mark 1.5% of its first price up or down at each step, and its figure is the mean of 100 seeds.

| Bids under the mark | Price | Suppliers lose today | With a fixed 2% | Walks that lose over 40,000 |
|---|---|---|---|---|
| 3% | Slides | 16,860 | 49,000 | |
| 3% | Walks | 11,267 | 11,753 | 0, against 23 |
| 4.5% | Slides | 20,340 | 49,000 | |
| 4.5% | Walks | 14,471 | 26,240 | 0, against 46 |

The bidder at 4.5% then gains nothing, but suppliers lose more than it took, since the vault runs out of margin. It was undone. No rule can do both: a defaulter's second
account and an honest maker leave the same book, so whatever sells to the one sells to the other.

**Test.** `makers_get_time_to_outbid_a_defaulter`, `a_sale_goes_further_at_once_by_what_waiting_has_cost`,
`a_defaulter_that_bids_alone_waits_for_each_percent_and_takes_nothing_that_was_counted`. `tests/known/lone_defaulter_buys_its_pledge_cheaply.py` shows the rest.

**Cost.** In a still market, a short loan whose sale costs over 2% of its positions waits up to half an hour. The tests of such sales
now wait ten minutes between calls.
