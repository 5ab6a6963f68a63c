# A removal that was not found passed for a cancel

**Found by** an independent reading of the HTTP API. It was not shown on processes.

**How it showed.** `orderStatus` said `canceled` of an old, partly filled order that the venue had removed, if 20,000 other removals lay between its last fill and its own, or if the records had a gap there.

**Cause.** The records have no row for a cancel, so one is inferred when no removal is found. A search that gave up looked like one that had finished.

**Fix.** Only a whole search infers a cancel. Any other gets 400, like everything that is no longer kept.

**Cost.** An order that really was cancelled gets 400 in those cases too.

**Test.** `an_order_counts_as_cancelled_only_if_no_removal_can_have_been_missed`.
