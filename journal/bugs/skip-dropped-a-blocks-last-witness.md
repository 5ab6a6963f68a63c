# A skip in the log dropped the last witness of a block

**Found by** the simulator, in seed 2926, after [confirmations were stored](restart-dropped-a-blocks-last-copy.md).

**How it showed.** One of four voters died 81 ms after a boundary, with no confirmation of its blocks on disk. Two others went back to old folders, and the fourth's copies of two of those blocks rotted.
The first came back, skipped ahead in the log, and deleted the last copies.

**Cause.** Its log could have confirmed the blocks, but the skip came before it had executed them again.

**Fix.** A follower ignores a skip while it has such blocks that no peer offers, for at most 5 s. In that seed it waited 138 ms.

Storing confirmations at once would only narrow the gap, since a process can die before a peer's digest arrives.
Waiting even when a peer offers the blocks would keep a replica that is far behind out of every majority until its checkpoint has loaded.

**Test.** `a_log_that_alone_can_confirm_some_blocks_is_executed_before_it_is_skipped`. Without the fix, 4 of its 32 seeds fail.

**Left.** With four timings of that script, 13 of 128 runs lost a block before the fix, and one does after it: seed 3, with the death at 2,100 ms and 60 rots each at 4,500 ms.
That replica died 12 ms after its last block, and did not wait for it. The likely reason is that its log did not yet say that the block was committed.
By reading, a block also goes if the peer that offers it has yet to find its copy damaged, or if executing takes over 5 s. In each case every other voter must have lost its copy.
