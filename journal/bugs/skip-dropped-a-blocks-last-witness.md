# A skip in the log dropped the last witness of a block

**Found by** the simulator, in seed 2926, after [confirmations were stored](restart-dropped-a-blocks-last-copy.md).

**How it showed.** One of four voters died 81 ms after a boundary, with no confirmation of its blocks on disk. Two others went back to old folders, and the fourth's copies of two of those blocks rotted.
The first came back, skipped ahead in the log, and deleted the last copies.

**Cause.** Its log could have confirmed the blocks, but the skip came before it had executed them again.

**The first fix** had the follower ignore a skip for at most 5 s, while its executor went through blocks that no peer offered. That left three ways to lose one:

- The commit index is stored only with the next write, so after a restart the executor stops short of the last block.
- A peer offers a block until it finds its copy damaged.
- A large checkpoint takes longer than 5 s to load.

With the script's timings drawn at random, 5 of 400 runs still lost a block.

**Fix.** A skip waits until the archivist has dealt with each unconfirmed block. It fetches a peer's copy. If none comes for 2 s, it executes the log on a machine of its own, past the commit index too, and stores
which blocks came out alike. Only then does the log go. None of the same 400 runs loses a block.

Storing the commit index or the confirmations at once would only narrow the gap. Taking the archive as proof of a commit is unsafe, since a block names no term.

**Test.** `a_log_that_alone_can_confirm_some_blocks_is_executed_before_it_is_skipped`. With the first fix, its seed 52 failed.

**Cost.** A skip waits for one fetch. If no peer has the blocks, it waits for 2 s and a load of the checkpoint, and the replica holds two states meanwhile.

## A block that its replica never logged

A replica executes what a majority has stored, even before its own log has it. With its log stalled for the 250 ms before its death, 2 of 24 runs still lost a block. That block's input is then on no disk,
so no second execution is possible. Archiving only what the own log has would make those runs pass, but would save nothing: the copy would never be written.

**Fix.** Peers remember the digest of each boundary's blocks for 128 s, even if their copies rot. Before it drops a block, the archivist fetches the rest of its boundary and compares the digest.
None of 300 such runs loses a block. That also covers a confirmation that [a crash kept from the disk](restart-dropped-a-blocks-last-copy.md).

**Tests.** `a_last_copy_that_its_replica_never_logged_is_confirmed_by_a_peers_digest`, `a_last_copy_stays_only_if_a_peers_digest_fits_it`.

**Left.** The block still goes if every peer has restarted or 128 s have passed, or if another block of its boundary is lost everywhere. Nothing can then tell it from a wrong one, and a wrong one would enter the records for good.
`known_last_copy_that_nothing_can_confirm_is_dropped` shows this.
