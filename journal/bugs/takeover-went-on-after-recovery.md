# A takeover went on after the account was healthy

**Found by.** An independent test of margin, funding and liquidation, on real processes.

**How it showed.** The first takeover left 6,400 behind a position of 10,000, and the fund took that too.

**Cause.** Whether the pool was failing was asked once. A takeover costs at most 5%, so with a higher backstop rate it heals the pool.

**Fix.** Under rules 6 it is asked before each position.

**Test.** `a_takeover_stops_once_the_pool_has_its_backstop_margin`.

**Cost.** None.
