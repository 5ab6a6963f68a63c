# A FIX resume forgot an old order's terms

**Found by** a test of 0.7.0 from outside.

**How it showed.** An order older than the archive traded while its client was away. After the resume it could not be replaced, and an old stop filled with `CumQty` 0.

**Cause.** The replay asked the archive how the order had stood, and put an empty answer in the place of what the state had said.

**Fix.** What the archive lacks comes from the state, and from the order's later events. A logon also reads the last 1,000 fills, so that `AvgPx` need not be 0.

**Test.** `what_the_archive_lacks_comes_from_the_state_and_from_later_events` and `the_mean_price_counts_earlier_fills_if_the_logon_has_read_them_all`.
