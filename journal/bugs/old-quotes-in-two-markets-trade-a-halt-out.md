# Old quotes in two markets trade a halted loss out

Open: `tests/known/old_quotes_in_two_markets_trade_a_halt_out.py` shows it.

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

A maker had quotes from before a halt in two markets whose backstop is under 1%. A friend gained 32,500 from it, where 25,000 were spare, and the fund lost 7,500.

## Cause

A close may give 1% away. `keeps_backstop` reserves that for the position of the fill, but counts the pool's others at their backstop.

## Fix

None has been tried. It should reserve the greater of the two for every position.
