# The margin table implied another maintenance rate

**Found by** comparing ccxt's leverage tiers with the venue's margin.

**How it showed.** ccxt gave 2.5% for a market with a highest leverage of 20, where the venue used 3%. So a bot expected its liquidation later than it came, and no HTTP answer had the true rate.

**Cause.** Hyperliquid's table has only a leverage, and its maintenance margin is half the initial one. Our default was 3% at any leverage.

**Fix.** A new market's maintenance rate follows its highest leverage, and `meta` has every market's true rates. The backstop is 80% of it, which keeps the 2% that protects the fund at a leverage of 20. Two thirds would have lowered that.
Stating a false leverage in the table lost, since clients size positions by it. Moving the rates when an operator changes the leverage lost too, since higher rates liquidate positions. That command now says what clients will assume.

ccxt also has Hyperliquid's fees and its least order value of 10 built in. The second is our default, and `userFees` has the true fees.

**Test.** `test_markets_tell_their_margin_tables_and_next_funding`, and the import of markets in `crates/kestrel/tests/commands/import.rs`.
