# A mark that is gone by the close can miss some stops

**Found by** reading the limits of [an earlier fix](liquidating-mark-fired-no-stop.md), and then a test.

**How it shows.** One customer has 20,001 stops at a level that the mark touches within one block. One of them never fires.

**Cause.** Making a stop due is work, and a block has a budget for that. [Other customers' stops](one-customer-kept-stops-from-firing.md) have a budget of their own.

**Tried.** Without the budget the test passes. But in a test build a mark then took 82 ms for 20,000 stops, and 5.3 s for the 1,000,000 that two accounts may have.
Stops need no margin, so anybody could stop matching for that long, just when prices move. It was undone.

**Fix.** Under rules 7 the market [remembers such a mark](../delaying-stops.md), and later closes make the rest due.

**Test.** `a_passing_mark_fires_all_of_one_customers_stops`.
