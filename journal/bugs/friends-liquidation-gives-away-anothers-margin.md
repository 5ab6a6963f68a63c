# A friend's liquidation gives away another position's margin

Open: `tests/known/friends_liquidation_gives_away_anothers_margin.py` shows it.

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

Two markets differ in backstop over maintenance margin. After a move of 1.2%, a friend's program liquidated one position into its own bid. That left 5,400 for the other's maintenance margin of 20,000,
and a gap of 15% there cost the fund 9,600.

## Cause

[An owner's fills](close-gave-away-anothers-margin.md) are held to the cushion by both margins. A program's `Liquidate` goes by the backstop alone, and picks its position.

## Fix

None has been tried. Holding programs to both cushions is the obvious one. It must not bring back [the fund's loss under mixed terms](mixed-terms-cost-the-fund.md).
