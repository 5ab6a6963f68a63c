# A friend's liquidation gives away another position's margin

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

Two markets differ in backstop over maintenance margin. After a move of 1.2%, a friend's program liquidated one position into its own bid. That left 5,400 for the other's maintenance margin of 20,000,
and a gap of 15% there cost the fund 9,600.

## Cause

[An owner's fills](close-gave-away-anothers-margin.md) are held to the cushion by both margins. A program's `Liquidate` goes by the backstop alone, and picks its position.

## Fix

A program may give away just what the owner could: both go by `Standing::allowance`. That also keeps a friend's program from taking money that a doubt holds back.
The engine still goes by the backstop alone, so [the fund's loss under mixed terms](mixed-terms-cost-the-fund.md) does not return: a smaller cushion only leaves the fund more.

## Test

`friends_leave_what_stays_open_as_much_of_its_maintenance_margin_as_it_had`.

## Cost

Where markets differ in that ratio, or the pool has a doubted position, a liquidator reaches less far through the mark.
