# Old disk images elect a leader after one more restart

**Found by** an independent test of the fix that has old images consult their stores.

**How it showed.** Five old images waited, as their records showed a later withdrawal. Restarted with the same flags, they elected a leader, and the withdrawal left again. They also elected a replica whose records were as old as its image.

**Cause.** A replica asks its stores only while its log is in doubt. That doubt ends on disk once the peers answer, while what the stores said is only in memory. A replica that knows of later blocks also still votes.

**Fix.** None yet. It should ask at every start, and vote for nobody who lacks those blocks.

**Test.** `tests/known/old_images_pass_after_one_more_restart.py`, which is expected to fail.

**Cost.** None.
