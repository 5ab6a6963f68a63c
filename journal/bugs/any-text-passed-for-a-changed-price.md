# Any changing text passed for a price that had changed

**Found by** an independent test of the feeder.

**How it showed.** A stuck source gave a map of prices, beside a request's id. Its one wild price was sent again, and became the mark.

**Cause.** The feeder compared the quotes' texts.

**Fix.** It compares numbers, and passes over whatever is none. A changing number that `--quotes` selects cannot be told from another symbol's price, so that path must select only prices.

**Test.** `only_a_price_that_changes_shows_that_a_source_is_alive`.
