# A FIX replace turned a stop-limit into a market order

**Found by** a test of 0.7.0 from outside.

**How it showed.** An immediate stop with a limit of 101 was replaced with `OrdType` 3 and no price. It then bought at 104.

**Cause.** The check told types apart only by trigger and time in force, and a missing price stands for any price.

**Fix.** A replace may not take a limit away, from a take-profit either, nor change the type that reports show.

**Test.** `a_replace_never_takes_an_orders_limit_away`.
