# A restore took a slow backup for an ended one

**Found by** an independent test of backups and drills.

**How it showed.** With writes of 2 s, `restore` passed beside a running venue.

**Cause.** It watched a head that was over 3.5 s old for only 1.5 s.

**Fix.** It watches for 5 to 10 s. A venue whose store is slower still, or that is cut off from it, cannot be told from a dead one by the store. That is the known issue of old voters that run on.

**Cost.** A restore from a continuous backup takes 3.5 to 5 s longer.

**Test.** `a_store_that_cannot_delete_gets_checkpoints_and_a_slow_one_does_not_pass_for_ended`.
