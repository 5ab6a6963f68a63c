# Quotes from before a halt traded its held-back money out

**Found by.** An independent test of the newest fixes to the engine.

**How it showed.** With nothing withdrawable, a maker's standing quotes were filled by a friend, to whom it then closed 2% through the mark. The friend gained 47,760, and the fund lost 27,760.

**Cause.** An order from [before the doubt](halted-loss-is-traded-out.md) could open on money in doubt, and a close may give its backstop margin away.

**Fix.** Such an order opens only what leaves its pool the backstop margin after the doubt. Asking that during a jump too lost: one mistyped price then took a sound maker's orders.

**Test.** `quotes_from_before_a_halt_open_nothing_that_its_worst_price_leaves_without_a_backstop`.

**Cost.** A maker whose halted or stale positions could take it below its backstop loses its older quotes as they are met.
