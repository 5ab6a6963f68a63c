# A modify between `Gtc` and `Alo` was documented as an error, and is none

**Found by** reading the code. A trial on processes showed it in both directions.

**How it shows.** The answer is `ok`, the price and size change, and the order keeps its own `tif`. The page on HTTP said that any change but of price and size is an error.

**Cause.** That page was wrong. The trading rules ask only that both or neither be immediate. A modify never takes liquidity, whichever of the two it states or the order has, so no modify's result depends on it.

**Fix.** The page says so. The behaviour stays, and has no new test.

Refusing it lost: ccxt's `editOrder` states `Gtc` unless it is told otherwise, so bots that edit post-only orders would stop working.
Changing the order's `tif` lost too: `Replaced` does not carry one, so lists that are built from events would show the old.
