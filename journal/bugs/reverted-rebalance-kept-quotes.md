# A reverted rebalance left stale quotes up

**Found by** an independent test of programs, on processes.

**How it showed.** The mark rose, the same rebalance passed the leverage cap and reverted, and a taker bought the old asks.

**Cause.** [The fix for ladders](refused-ladder-left-stale-quotes.md) did not fit a batch, whose fills must be undone.

**Fix.** `script::finish_or` turns each failure of a script into an undoing and a fallback. A rebalance falls back on cancelling its market's orders.

**Cost.** Each rebalance takes a savepoint. One that fails now commits, and says so in its output.

**Tests.** `a_rebalance_that_cannot_be_made_takes_the_old_quotes_down_and_trades_nothing`.
