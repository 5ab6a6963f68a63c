# A wrong price in a halted market ended a stop in another

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** A market was halted, and its feed then said 85 for 100. A sound account's stop in another market
fired over deep bids, and was removed as `margin_short`.

**Cause.** The test of whether only doubt was in the way still valued the halted position at its mark.

**Fix.** It counts doubted positions at their best prices seen, as a liquidation does. The stop then waits, and a
maker's other orders are not doomed.

An order that raises exposure gets `StalePrice` on the same ground, so a stop that turns a position round waits too.

A later test found two more uses of the halted mark. A wrong high price multiplied a short's margin, and so liquidated the pool's other
positions. And a wrong low one used up a vault's loss limit for good. A liquidation now counts a short's margin at the lowest price seen, and a
limit follows equity at the best. [Other uses](halted-price-pays-for-sales.md) were mended later.

**Test.** `a_wrong_price_in_a_halted_market_only_holds_a_stop_up_too`, `..._fails_no_pool_by_its_margin` and `..._uses_up_no_limit`.

**Cost.** A look at the doubted positions for each fill that cannot be afforded, while any market has a rival price.
