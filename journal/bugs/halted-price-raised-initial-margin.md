# A halted market's wrong price took quotes from another market

**Found by** a test of 0.7.0 from outside.

**How it showed.** A maker was short 100 at 100 in a halted market, whose feed gave 120 for a moment. Its bid in a healthy market was removed as `MarginShort`, although it was sound at every trusted price.

**Cause.** Trimming added back what the position had lost at the doubted mark, but not the initial margin that this mark had added. The check of a stop that fires had the same gap, and removed one that should have waited.

**Fix.** Under rules 8 both ask `free_in_doubt`, which values each stake's position and margin at the best price seen, also if the stake has only orders.

**Test.** `a_wrong_price_in_a_halted_market_raises_no_margin_for_which_quotes_or_stops_go`.
