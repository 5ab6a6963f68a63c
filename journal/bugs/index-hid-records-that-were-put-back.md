# An index hid records that were put back

**Found by** reading the recorder, and then a test.

**How it showed.** Every voter had lost some blocks, so their file was written as a partial one. The blocks were put back, and the file was made whole.
Pages then lacked an account's records of those blocks, and passed for whole.

**Cause.** The volume's index had been made of the partial file, and was kept. It said that the file had nothing of that account.

**Fix.** A volume with a partial file gets no index. Making way for the whole file also removes the index, which an earlier release may have made.

Only removing it lost: an index that was being made, or one that a peer moved to a shared store, would still be stale.

**Test.** `no_index_hides_the_records_of_blocks_that_were_put_back`.

**Cost.** A query looks into each file of such a volume, as it does for the newest.
