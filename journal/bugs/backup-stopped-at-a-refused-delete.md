# A store that refused deletes got no more checkpoints

**Found by** an independent test of backups and drills.

**How it showed.** Once a file had aged out, no checkpoint or record was shipped.

**Cause.** The error of removing ended the step before it shipped.

**Fix.** It is logged, and tried again after a minute.

**Test.** `a_store_that_cannot_delete_gets_checkpoints_and_a_slow_one_does_not_pass_for_ended`.
