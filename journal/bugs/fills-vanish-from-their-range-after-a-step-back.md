# Fills vanished from their range once the archive dropped them

**Found by** an independent check of clients' records under faults.

**How it showed.** All clocks were an hour ahead for a few seconds, and an order filled. Once the archive had dropped
that block, the minute around the fill gave 200 and no rows.

**Cause.** The archive took itself for whole from the time of its oldest block. Dropped blocks had later times.

**Fix.** It is whole only after the latest time from which the venue has stepped back, too. The state has kept that since
steps exist. Storing the greatest dropped time lost: no release stored it, and a replica that was filled by a peer never saw those blocks.
A page of the newest no longer drops rows by that time, which would have emptied it.

**Tests.** `dropped_fills_from_before_a_step_back_are_not_passed_over`, and
`fills_and_receipts_from_wrong_times_are_paged_by_block_and_outlive_the_archive`.

**Cost.** Until the time is past where it had been, pages with a start are read from the records, for accounts that are older than the
archive. That is slower, and gets 503 while every store is away.
