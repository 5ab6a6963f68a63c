# One watch aborted every gateway

Found by a test of 0.7.0 from outside.

**How it showed.** Any key sent a watch of market 65,535. The gateway aborted, and the client repeated the watch at the next one.

**Cause.** The number sized a table before anything checked it, and the table was then counted through with a 16-bit number.

**Fix.** A number that no market can have is refused on arrival.

**Test.** `a_watch_of_any_market_that_is_not_listed_is_refused`.
