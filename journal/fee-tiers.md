# Fee tiers

**Problem.** Fees were set only by market, so an operator could give no maker a rebate of its own. Tiers must never make a trade cost the venue money, although the table
and each market's fees change at different times. And makers with a tier are the very accounts that the staged engine and the lean matcher are for.

## The rule

| Option | Why not, or why |
|---|---|
| A tier's rates replace the market's | A market with no fees would charge its best customers, and pay rebates from nothing |
| Refuse any change of the table or of a market that would allow a losing trade | Each of 250 markets then constrains the table, and the table each listing. No market could be made free for a day |
| Cut each fill's rebate to the fee of that fill's taker | It pays the most, but a maker cannot know its rate, and `userFees` has no true answer |
| **A tier only lowers a market's fees, and a rebate stops at the lowest taker's fee there** | Chosen. It holds by construction, whatever changes later, and each account has one known rate in each market |

These were weighed on paper, and only the last was built. Its price is that one tier with a very low taker's rate bounds everybody's rebate. A table whose own rebates
that would cut is refused, so that only a market's fees can cut one unannounced.

A tier never raises a fee above zero or the market's. So what isolated orders borrow, and the band of an unwinding, go on using the market's fees, and no shard ever reads a tier.

## Speed

Only a fill looks a tier up. The account's first cache line seemed full, but its bounds end in three bytes of padding, and the tier takes one. The table is 32 pairs of rates, with
rates in tier 0 that lower nothing, so a look-up has no branch and no further cache miss. That is the floor. The matcher's bound needed no change, since it takes each fill's real fee off.

CPU nanoseconds an operation, from `alone SCENARIO --seconds 6 --threads 2 --planners 1`, on a 32-core machine with a load of 80 to 110. "Before" is the same build with the look-up replaced by the market's fees.

| Scenario | Before | No account in a tier | Every account in one |
|---|---|---|---|
| `peak`, in turn | 514, 487, 657 | 471, 546, 612 | 476, 585, 705 |
| `peak`, in pairs at the same time | 588, 528, 547, 644, 620 | | 550, 533, 565, 672, 654 |
| `panic`, in turn | 620, 692, 614 | 620, 600, 684 | 609, 643, 617 |

The load rose during the first row, so it was repeated in pairs. There the means differ by 1.6%, and single pairs by −6% to +5%. The closes, where fills are matched, took 264.7 ms before and 264.5 ms with tiers, on average.
No run was made on a quiet machine or a cluster. A test counts that a crowd with tiers needs no exact check.
