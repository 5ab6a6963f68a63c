# A mistyped price in one market removes an exit in another

Open. No fix has been tried. It came with [the one rule for fills under doubt](../one-rule-for-fills-under-doubt.md), which stays because the bugs that it fixed moved money.

**Found by.** An independent test of that rule, three times of three.

**How it shows.** An account is long in two markets, and an exit rests 1.5% under the mark in one. The other's price is mistyped, a taker meets the exit, and the price is corrected. The exit is removed as `margin_short`.

**Cause.** `waits_for_jump` lets an order wait only within 1% of the mark. Closes up to the backstop used to be spared, and now the price that was seen counts for them.

**Test.** `tests/known/mistyped_price_removes_an_exit.py`, expected to fail.
