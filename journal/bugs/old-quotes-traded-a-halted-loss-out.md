# Quotes from before a halt traded its held-back money out

**Found by.** An independent test of the newest fixes to the engine.

**How it showed.** With nothing withdrawable, a maker's standing quotes were filled by a friend, to whom it then closed 2% through the mark. The friend gained 47,760, and the fund lost 27,760.

**Cause.** An order from [before the doubt](halted-loss-is-traded-out.md) could open on money in doubt, and a close may give its backstop margin away.

**Fix.** Such an order opens only what leaves its pool the backstop margin after the doubt. Asking that during a jump too lost: one mistyped price then took a sound maker's orders.
A first version spared a pool only if all its doubts were jumps. With dust in a halted market a mistyped price took its orders again, and a jump from a stale mark freed everything.
So only halted and stale positions count, each by itself. The position that opens needs at least 1%, which a close may give away even where the backstop is less.

A new doubt about dust still makes every order an old one, but each fill must now leave that margin, so nothing adds up within one market. [It did across two](old-quotes-in-two-markets-trade-a-halt-out.md) whose backstop is under 1%. Asking that an order be older than every doubt lost, since one long halt would end the protection from mistyped prices.

**Test.** `quotes_from_before_a_halt_open_nothing_that_its_worst_price_leaves_without_a_backstop`, `dust_in_a_halted_market_lets_no_mistyped_price_take_an_order`,
`a_wild_price_on_a_stale_mark_frees_nothing_for_old_quotes`, `old_quotes_trade_no_halted_loss_out_where_the_backstop_is_small`.

**Cost.** A maker whose halted or stale positions could take it below its backstop loses its older quotes as they are met.
[One rule](../one-rule-for-fills-under-doubt.md) has since replaced this fix.
