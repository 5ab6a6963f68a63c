# A liquidation filled a quote that its block cancelled

**Found by** reading the limits of the promise on cancels, and then a test.

**How it showed.** A price made a long fail. Its liquidation sold into a maker's bid, 3% over the new mark, although the maker's cancel was later in the same block. A taker would have been held.

**Cause.** The waterfall runs straight after each price, so that nobody trades on a move before it is paid for.

**Fix.** The leader logs a block's prices last. Each still has its own waterfall, in order, and before the held takers. No rule changes, and no answer is later, since answers leave at the close.

Putting only the waterfall off to the close lost. Two steps in one block would then add up, and could bankrupt a pool that either alone would only have made fail. A dip within a block would also [liquidate nobody](../every-mark-counts.md).

**Cost.** A block's orders and withdrawals are checked on arrival at the marks of the last close. The work on a price now lies between the block's end and its answers, and the leader reads each request's account. Neither was measured.

**Test.** `prices_are_the_last_requests_of_their_block`, and on processes `a_cancel_beats_the_liquidation_that_an_earlier_price_of_its_block_sets_off`.
