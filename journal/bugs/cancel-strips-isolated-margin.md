# A cancel took a sound isolated position down to its backstop

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** An isolated long rested a second bid, took out what counted as free, and cancelled the bid. It was
left at 50 times leverage in a market of 20, at an unchanged mark.

**Cause.** What an order borrows for its fee and its loss against the mark counts as free. It could be taken out or used
for another fill, and the cancel then gave it back a second time.

**Fix.** Money that is taken out, or that backs a fill, no longer counts as borrowed. Keeping the initial margin at each
cancel lost: requotes would then feed a losing position from the cross pool.

**Test.** `what_an_order_has_borrowed_backs_nothing_else_that_its_cancel_would_strip`.

**Cost.** One lookup for each isolated fill.
