# Old quotes in two markets trade a halted loss out

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

A maker had quotes from before a halt in two markets whose backstop is under 1%. A friend gained 32,500 from it, where 25,000 were spare, and the fund lost 7,500.

## Cause

A close may give 1% away. `keeps_backstop` reserves that for the position of the fill, but counts the pool's others at their backstop.

## Fix

[One rule](../one-rule-for-fills-under-doubt.md) replaces the patches. A close gives away no more than the backstop margin that it frees, so there is no 1% to reserve.

## Test

`friends_take_no_backstop_margin_at_the_worst_price_of_a_doubt`.

## Cost

Where the backstop is under 1%, a pool in doubt closes only that near the mark.
