# The feeder exited 0 after dropping a last quote

**Found by.** An independent test of the connectors.

**How it showed.** `ETH 101` and `ETH 1O2` were piped in within one block. The feeder exited 0, with the mark at 101.

**Cause.** The venue's answer for the earlier quote cleared the failure of the later one.

**Fix.** Quotes are numbered as they are heard, and a quote's fate replaces only that of an earlier one.

**Test.** `the_outcome_is_that_of_each_markets_last_quote`.

**Cost.** None.
