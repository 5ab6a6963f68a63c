# The feeder took a new market's last quote unchecked

It came with the fix for [a new market's dropped quote](feeder-dropped-a-new-markets-quote.md).

**Found by** an independent test of that change, twice of two.

**How it showed.** Within 2 s of a listing, a source gave two prices for one time, or an older quote last. That one became the mark.

**Cause.** The ledger kept only the last arrival for a market that it did not know yet, and so skipped its checks of order.

**Fix.** It keeps all such quotes for two readings, message by message, and puts them through the same checks as any others.

**Test.** `quotes_that_came_before_their_market_was_known_are_judged_like_any_others`.

**Cost.** Up to 131,072 kept quotes, as before, but a busy source now fills that sooner. Then the oldest go.
