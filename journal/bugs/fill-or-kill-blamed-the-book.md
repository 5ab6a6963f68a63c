# A fill-or-kill order that ran out of steps blamed the book

**Found by.** An independent test of 0.4.0 on real processes.

**How it showed.** Against 1,002 bids of one lot and then one of 60,000, a sale of 5,000 was told that it could not fill in full.

**Cause.** Every failure of such an order had one reason.

**Fix.** Under rules 5 it is `TooManyMatches`. More steps would only [move the bound](dead-exits-stop-a-seller.md). A program still gets `CannotFill`, since deployed ones would revert on any other reason.

The first fix named only that cause. An order that a halt elsewhere, its margin or its position's size had stopped still blamed the book. It now gets `StalePrice`, `MarginShort` or `WouldIncrease`.

**Test.** `a_fill_or_kill_order_that_runs_out_of_steps_says_so`, `a_fill_or_kill_order_is_told_what_stopped_it`.

**Cost.** The order still does not fill.
