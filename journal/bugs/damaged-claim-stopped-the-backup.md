# One damaged file stopped the continuous backup for good

**Found by** reading the code.

**How it showed.** After `histories/N` was damaged, each replica stopped shipping at its next restart, with `backup_behind`.

**Cause.** That file says whose the place is, and nothing wrote it again.

**Fix.** A replica writes it again if its history is already there, and the last checkpoint and the records are of its cluster.

**Test.** `a_damaged_claim_is_made_again_by_its_own_history_alone`.
