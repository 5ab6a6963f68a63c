# Setting off a maker's protection and undoing it stalled matching

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** A script bought one lot from a maker in 250 markets, and retried. That took 45 ns a gas, and four accounts' free dry runs held orders for 1.9 s.
Failing fill-or-kill orders did the same.

**Cause.** `Protect` pays for one pull, since a freeze allows no second. But an undo ends the freeze.

**Fix.** A taker that can undo a pull in all markets pays a unit for each listed market: in gas, or as orders met in vain. Counting the maker's stakes lost, since gas would
tell them. Pulling the other markets only once the fill is firm lost, since the rest of the call must not meet those quotes.

**Test.** `a_pull_in_all_markets_is_paid_for_by_whoever_can_undo_it`.

**Cost.** With 250 markets, one call can set off about a hundred such protections before it runs out of late gas.
