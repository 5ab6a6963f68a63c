# A snapshot omitted an old order's end, and passed for whole

**Found by** an independent reading of the subscriptions. A test on processes then showed it.

**How it showed.** An order from before the archive's beginning was cancelled while its bot was away. The bot's next `orderUpdates` snapshot lacked that, although its `kestrelSince` lay long before the cancel. So did `historicalOrders`.

**Cause.** Nothing keeps such an order's side and price, and clients cannot read a list with an order that lacks them. It was left out without moving the time from which the list is whole.

**Fix.** That time now lies after the last ending that is left out. A bot that was away before then asks `orderStatus` for the orders that it misses.

**Cost.** None.

**Tests.** `a_list_is_whole_only_from_after_the_last_ending_that_it_leaves_out` and `test_answers_outlive_the_archive`.
