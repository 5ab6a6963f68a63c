# A customer's receipts made blocks that no empty replica could fetch

**Found by.** An independent test of the log, consensus and disks.

**How it showed.** 3,000 calls each emitted and returned 64 KiB of zeros, for about 40 in gas. A replica whose disk was
replaced later never became whole.

**Cause.** An answer held 1 MiB of stored blocks, but was sent decoded, here 200 times larger. That passed the link's
frame, so the link was dropped and the question asked again.

**Fix.** A page counts for at least an eighth of its decoded size, so an answer is about 8 MiB and one block. A slow
block already ends at a [bound on its receipts](large-receipts-held-up-orders.md). A block of over 96 MiB, which only earlier rules can make, comes in slices of
8 MiB, each with a bookmark for the next. Compressing it or raising the frame's limit would still have had it outlast the 2 s that an answer may take.

**Test.** `blocks_that_compress_well_are_read_in_batches_that_are_small_when_decoded_too` and `a_block_of_any_size_comes_in_messages_that_a_link_takes`.

**Cost.** None for ordinary blocks. A replica of 0.3.0 gets a block of over 96 MiB only from another such replica.
