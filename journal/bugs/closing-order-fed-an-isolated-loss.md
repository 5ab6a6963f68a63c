# A closing order put cross money into an isolated loss

**Found by.** An independent test of [the fix for held isolated orders](held-isolated-orders-had-no-margin.md), before its release.

**How it showed.** A trader sent a market order to close a losing isolated position, and was liquidated later in that block. Her cross pool lost 110 of its 500.

**Cause.** The held order borrowed up to the margin of all its lots, for what the position lacked.

**Fix.** It borrows at most the initial margin that it adds.

**Test.** `a_held_order_that_only_closes_puts_no_cross_money_into_an_isolated_loss`.

**Cost.** None.
