# What the fund holds from a doubted price spares winners, and frees the fees

Open: `tests/known/held_money_spares_deleveraging.py` shows it.

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

A wrong price in a halted market delayed a takeover, and gave an empty fund 890 to hold. The other market fell further, and nobody was deleveraged. All 1,000 of fees were withdrawn.
The halted market opened at its old price, and the venue had a debt of 850.

## Cause

It came with [the fix for a halted gain](halted-gain-cost-the-fund.md). Only the fund's sales leave `Fund::in_doubt` alone. Deleveraging, the count of debt and `withdraw_fees` take it for the fund's own.

## Fix

None has been tried. That fix stays, as the bug before it cost the fund as much with every price right, and a friend could take it. Every reader of the fund's equity should leave the held money out.
