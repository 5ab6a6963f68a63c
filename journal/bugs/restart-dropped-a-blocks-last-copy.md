# A restart dropped the last copy of a block

**Found by** the simulator, in seed 1005.

**How it showed.** Two of four voters were wiped, and a third's copy of a block rotted. The fourth held that block past its checkpoint, confirmed, with a log that no longer joined the checkpoint. After a restart it deleted the block.

**Cause.** Confirmations past the checkpoint were only in memory. A block that neither a peer nor the log can confirm may be wrong, and so it goes.

**Fix.** Once a second the archivist syncs the archive, and stores which blocks are confirmed. It takes a block off that list before it archives another copy.
The list is only the last resort: a peer's copy or a new execution still outranks it, as before.

Our first answer was to bar this case from the simulator, as more than the promises cover. That was true, but the replica still deleted a right copy that it had already compared, so the bar is gone again.
Writing the list only while the log does not join the checkpoint would have cost nothing in a sound replica. But a leader often cuts that log just after the restart, when it is too late.

**Test.** `the_last_copy_of_a_confirmed_block_outlives_a_restart_but_one_that_replaced_it_does_not`.

**Cost.** Three more syncs a second, off the orders' path. What was confirmed in a process's last second still needs a peer or the log.
