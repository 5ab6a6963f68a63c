# An old order's first size was guessed, with 200

## Found by

An independent test of the changes for 0.4.0.

## How it showed

A partly filled order looked untouched while the records' store hung, or if an older order of its account had used up the search.

## Cause

All orders shared four pages from the oldest on, and one that was not reached counted as never filled.

## Fix

Each order's search keeps its progress from one read to the next. Until all are done the answer is a 206. A null size would make clients
refuse the list.

The search goes by time, so it also missed a fill just after a step back. The state does not know an order's block, so the answer stays a 206
while an old order from before a step back is live.

## Test

`test_a_bot_hears_of_its_fills_while_the_records_are_away` has the outage, and
`a_venue_that_every_clock_took_ahead_steps_back_and_trades_again` what the gateway is told of a step back. The used-up search has no test here:
the finder's script passes, but a test of the same steps did not fail without the fix, for a reason that was not found.

## Cost

Up to eight pages a read, until the searches are done.
