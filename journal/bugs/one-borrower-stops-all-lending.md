# One borrower stops all lending

Open: `tests/known/one_borrower_stops_all_lending.py` shows it.

## Found by

An independent test of the fixes to margin under doubt and to the lender.

## How it showed

In a pool of 200,000, one credit line was 30 short, and a supplier withdrew 1. A sound borrower was then refused, and nobody could enforce the line.

## Cause

It came with [the fix for a leaver who bore a later loan](leaver-bears-a-later-loan.md): `Borrow` is refused while any leaver waits, however little it has to come.

## Fix

None has been tried. That fix stays, as the bug before it moved money between suppliers, and this one moves none.
