# Held isolated orders rested without margin

**Found by.** An independent test of margin, funding and liquidation, on real processes.

**How it showed.** An account with 1,000 sent 17 isolated bids of 1,900 in one batch, at a leverage of 2. All rested, and they made a position of 32 times its collateral.

**Cause.** A held order borrowed nothing, so each was checked against the same free money. At its turn it borrowed whatever was left.

**Fix.** Under rules 6 it borrows its initial margin as it arrives. A second check at the turn would not do: meanwhile, orders on the other side could rest behind its unbacked exposure. A taker's fill now keeps only what the position needs of a loan, or a partial close would have added to the collateral.

**Test.** `held_isolated_orders_hold_their_margin_together` and `a_held_isolated_order_keeps_only_what_its_fills_need`.

**Cost.** The margin is out of the cross pool for the rest of the block, even if nothing fills.
