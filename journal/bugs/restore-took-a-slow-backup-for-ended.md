# A restore took a slow backup for an ended one

**Found by** an independent test of backups and drills.

**How it showed.** With writes of 2 s, `restore` passed beside a running venue.

**Cause.** It watched a head that was over 3.5 s old for only 1.5 s.

**The first fix** watched for 5 to 10 s. A second test got past it with writes of 4 s.

**Fix.** `restore` asks the replicas that the backup names, and refuses if one runs. Unless most are known to have stopped, it watches the head and the pieces for 35 s.
No write takes over 30 s, so a venue that ships at all shows in that time. A refused connection counts only at an address of the restore's own cluster file, since a firewall between regions refuses too.

**Cost.** A standby's restore takes 25 to 30 s longer.

**Limit.** A venue that is cut off from both its store and the restoring host looks dead. That is the known issue of old voters that run on.

**Tests.** `a_store_that_cannot_delete_gets_checkpoints_and_a_slow_one_does_not_pass_for_ended`, `a_backup_that_stands_still_does_not_pass_for_ended_while_its_replicas_answer`.
