# The gateway's own margin formulas aborted it, and offered sizes that were refused

**Found by.** Independent tests of the HTTP API, on real processes.

**How it showed.** Reading a very rich account with a tiny short aborted the gateway. `maxTradeSzs` left out the taker's fee, the haircut and the cap, and overstated a flip.

**Cause.** The HTTP layer worked margin out again, and its liquidation price had no bound.

**Fix.** The query `LargestTrades` searches with the engine's own checks. The liquidation price uses the engine's arithmetic, and is null outside the market's range. Every other product in the HTTP layer is bounded by the protocol's ranges.

**Test.** `the_largest_trade_fills_and_one_more_lot_does_not` and `a_liquidation_price_is_where_the_pool_meets_maintenance_if_a_mark_can_be_there`.

**Cost.** `activeAssetData` takes one more query, which needs upgraded replicas.
