# With an empty fund, a crash can leave debt

Open.

**Found by** a seeded search for crashes that leave debt.

**How it shows.** Deleveraging bankrupts a hedger whose losing leg is the other side of the fund's winning one, in 1 seed of 1,000. Or a waiting jump backs a deficit in another market, and is then withdrawn. No position is left to close, and withdrawals share the debt.

**Cause.** Deleveraging takes only from positions that are open, one market at a time.

**Why it is open.** Levies on winners were built first, and [took paper gains](../waterfall.md). Going back to earlier payers would be such a levy, and leaving the market uncleared would charge whoever has traded there since.
Those two were reasoned. Nothing was built for these cases under rules 6.

**Test.** `known_crash_leaves_debt_behind_a_hedger_or_a_waiting_jump`.
