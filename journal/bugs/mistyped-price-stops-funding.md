# A mistyped price in one market stops another's funding

Open. No fix has been tried. It came with the fix for [void orders](void-orders-held-funding-at-zero.md), which stays because that bug needed no wrong price.

**Found by.** An independent test of that fix, twice of two.

**How it shows.** A maker is long in one market, and has 1,000 bids over the mark in another. The first's price is mistyped for 0.4 s. The second's funding is then zero, by the code for ten minutes.

**Cause.** A sample counts an order that only the jump makes unfit as a wasted look, and discredits its stake. It should discredit nobody for orders that wait for a jump.

**Test.** `tests/known/mistyped_price_stops_funding.py`, expected to fail.
