# A moved stop was told as cancelled, and a fired one as a limit order

**Found by.** An independent test with Hyperliquid's clients, on real processes.

**How it showed.** After a modify, the last update of the live `cloid` was `canceled`, and `userEvents` blamed the venue. A stop that had filled was listed as `Limit`.

**Cause.** The engine tells the new order before the old one's end, and the gateway passed both on as they were. An order's story dropped its trigger when that fired.

**Fix.** Sockets tell the new order once more, and the end as the user's own. The first fix told the end first. But NautilusTrader's manual says that Hyperliquid has the engine's order, and bots count on that. A story keeps a fired trigger with the level 0. That waits for rules 6, since archives must agree.

**Test.** `test_a_moved_stop_is_last_told_as_open_and_stays_a_stop_once_it_has_fired`.

**Cost.** None.
