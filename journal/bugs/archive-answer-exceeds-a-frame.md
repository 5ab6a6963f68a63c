# A customer's receipts made blocks that no empty replica could fetch

**Found by.** An independent test of the log, consensus and disks.

**How it showed.** 3,000 calls each emitted and returned 64 KiB of zeros, for about 40 in gas. A replica whose disk was
replaced later never became whole.

**Cause.** An answer held 1 MiB of stored blocks, but was sent decoded, here 200 times larger. That passed the link's
frame, so the link was dropped and the question asked again.

**Fix.** A page counts for at least an eighth of its decoded size, so an answer is about 8 MiB and one block. A slow
block already ends at 64 MiB of receipts. Sending a block in pieces lost, as it needs a new message. A single block of
over 256 MiB, which earlier releases could make, still cannot be fetched.

**Test.** `blocks_that_compress_well_are_read_in_batches_that_are_small_when_decoded_too`.

**Cost.** None for ordinary blocks.
