# Committed calls became `unknown` after a step back

**Found by** an independent check of clients' records under faults.

**How it showed.** Calls committed while the clocks were an hour ahead. Once the archive had aged, `kestrelReceipt` said
`unknown`, on which a client would send a deposit again.

**Cause.** The search in the records halved times, and took calls' numbers to rise with them. It also looked only below the archive's first time.

**Fix.** It halves blocks, up to the newest.

**Test.** `fills_and_receipts_from_wrong_times_are_paged_by_block_and_outlive_the_archive`.

**Cost.** None. There are fewer blocks to halve than milliseconds.
