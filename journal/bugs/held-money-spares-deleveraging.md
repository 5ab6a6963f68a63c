# What the fund holds from a doubted price spares winners, and frees the fees

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

A wrong price in a halted market delayed a takeover, and gave an empty fund 890 to hold. The other market fell further, and nobody was deleveraged. All 1,000 of fees were withdrawn.
The halted market opened at its old price, and the venue had a debt of 850.

## Cause

It came with [the fix for a halted gain](halted-gain-cost-the-fund.md). Only the fund's sales leave `Fund::in_doubt` alone. Deleveraging, the count of debt and `withdraw_fees` take it for the fund's own.

## Fix

Every rule that reads the fund's equity takes `own_insurance`, which leaves the held money out. Only what is shown includes it.

That made a second fault worse: the money was held until every mark was fresh, so one market in a long halt would have had winners deleveraged for good.
Each market now notes how much of it its own price could take back, and no more than the sum of those stays held. Splitting the money among the markets lost:
with two wrong prices, the first to reopen would free a part that the second can still take back.

## Test

`what_the_fund_holds_from_a_doubted_price_spares_no_winner`, `nor_does_it_free_the_fees` and `a_halt_that_it_does_not_rest_on_holds_none_of_it`.

## Cost

A number in each market's record. If the halted price was right, an empty fund deleverages up to half the backstop sooner than it had to.
