# A mistyped price in one market stopped another's funding

It came with the fix for [void orders](void-orders-held-funding-at-zero.md).

**Found by.** An independent test of that fix, twice of two.

**How it showed.** A maker was long in one market, and had 1,000 bids over the mark in another. The first's price was mistyped for 0.4 s. The second's funding was then zero for ten minutes.

**Cause.** A sample counted an order that only the jump made unfit as a wasted look, and discredited its stake. With a single such order, it still counted a premium of zero while the jump waited.

**Fix.** A market whose sample meets an order that waits for a jump takes no sample, as the jumping market itself takes none. Counting the order as depth lost: no taker can reach it meanwhile.

**Test.** `a_mistyped_price_elsewhere_changes_no_funding_rate`.

**Cost.** An account with a position in a jumping market can keep another market from being sampled until that jump ends or its mark is stale. That is [a known issue](waiting-lot-stops-funding-samples.md).
