# A FIX cancel missed an order that had been replaced

**Found by** a test of 0.7.0 from outside.

**How it showed.** After a reconnection, a cancel by the order's latest `ClOrdID` got "unknown order", and the order went on to trade. Drop copies never showed later names.

**Cause.** Later names lived only in the connection that gave them.

**Fix.** The state keeps them, and the stream tells them. See [the design](../fix-names-in-the-state.md).

**Cost.** Rules 8.

**Test.** `an_order_goes_by_its_last_name_on_a_later_connection` and `only_a_replace_that_succeeds_renames_its_order`.
