# Small steps cost the fund, where a pool had gained in a halted market

**Found by.** An independent test of the newest fixes to the engine.

**How it showed.** A halted market's price crept up 6%, rightly, and another fell in steps of 0.75%. The fund took the second position over at the mark,
sold it 0.95% lower and lost 830, while the pool kept 3,750.

**Cause.** A doubted gain [is left out of the cushion](halted-price-pays-for-sales.md), but still keeps a pool from failing. So the pool failed with no cushion left.
A halted price against the pool did the same, since it is then judged at its last fresh mark.

**Fix.** A takeover goes at least as far through the mark as the fund may sell, if the pool has that cushion as it is judged. The book and the fee get none of it.
The fund counts what it so had, and no sale spends that until every mark is fresh.

- The whole cushion at the marks lost: a wrong price would raise the fee, and a price against the pool would still cost the fund.
- Failing the pool without the gain lost: it closes a sound hedger by an old price.
- A first version did not count the money. An empty fund then sold it away, and a wrong price left that as debt.

**Test.** `small_steps_cost_the_fund_nothing_while_a_doubted_price_keeps_a_pool_alive`, `a_doubted_gain_pays_a_takeover_no_more_than_the_funds_sale_may_cost`,
`an_empty_fund_spends_what_a_halted_price_paid_it_once_that_has_proved_right`, and `takeovers_that_a_halted_price_has_delayed` for the model.
`a_price_in_a_halted_market_lets_no_liquidation_give_away_more` asked that the pool alone lose nothing. It now asks that of the pool and the fund together, with nearer bids too, and checks everyone's money after the halt.

**Cost.** One more number in the fund's record. If the price was wrong, the pool has paid up to half the backstop more, and the fund may get that back as a deficit.
While any market stays in doubt, a thin fund cannot sell on that money.
