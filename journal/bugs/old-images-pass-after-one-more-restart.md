# Old disk images elect a leader after one more restart

**Found by** an independent test of the fix that has old images consult their stores.

**How it showed.** Five old images waited, as their records showed a later withdrawal. Restarted with the same flags, they elected a leader, and the withdrawal left again. They also elected a replica whose records were as old as its image.

**Cause.** A replica asks its stores only while its log is in doubt. That doubt ends on disk once the peers answer, while what the stores said is only in memory. A replica that knows of later blocks also still votes.

**Fix.** The doubt lasts for as long as the log lacks the block and no leader has been heard, so every restart asks the stores again. Such a replica backs only a candidate that has the block. A request for votes names no block, so it borrows the candidate's entries back to their last close, with the messages that mend damaged logs. Release 0.5.0 answers those too.

- Asking the stores at every start would make each plain restart wait 5 s for a store that hangs, although its sync marker proves its log current.
- Never voting would stop a sound venue that shares a bucket, after a loss of power in which one disk is lost and two were behind.
- Counting entries, since each block has at least one, passes an image that is later than the others but still too old.

**Test.** `old_images_elect_nobody_however_often_they_are_restarted` and `old_images_do_not_elect_one_whose_store_is_as_old_as_its_log`. `replicas_that_are_only_behind_their_stores_elect_one_that_is_not` guards the sound venue.

**Cost.** An election that needs the vote of such a replica takes a round trip more for each entry of the open block.
