# A liquidation paid the maker's rebate out of nothing

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** In a market with a rebate, two friends had one's position liquidated into the other's bid, again and again. They withdrew 14,840 more than they
had deposited, and the venue's fees went below zero.

**Cause.** A rebate is bounded by the taker's fee, but a liquidation and the fund's sale pay none.

**Fix.** A maker gets no rebate from those. Taking it from the cushion lost, since a cushion can be empty. Rules 1 to 3 keep the fault.

**Test.** `a_liquidation_pays_no_taker_fee_and_so_no_rebate`.

**Cost.** Makers earn that much less.
