# The feeder dropped a new market's first quote, and exited 0

**Found by** an independent test of the connectors.

**How it showed.** A line for a market that had just been listed was skipped as another venue's symbol.

**Cause.** Markets are read every 2 s, and such a skip was final.

**Fix.** The last quote of each unknown symbol is kept for two readings, and heard again, with its true age, if its market appears. If there is any when the input ends, the markets are read once more.

**Test.** `the_first_quote_of_a_market_that_has_just_been_listed_is_sent`.

**Cost.** Up to twice 65,536 kept quotes.
