# A small step cost the fund, where markets differed in maintenance margin

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** A pool was long in markets with maintenance margins of 3% and 5%, and equal backstops. After a fall of 0.95% the fund had lost 25,000.

**Cause.** Equity was shared among positions by maintenance margin, while failing and the fund's sales go by the backstop. One position took most of the cushion
into the book, and the fund sold the other below what it had paid.

**Fix.** Cushions go by the backstop. Limiting each sale to its takeover's price lost, since the fund holds one net position in a market.

**Test.** `a_small_step_costs_the_fund_nothing_where_markets_differ_in_maintenance`.

**Cost.** None.
