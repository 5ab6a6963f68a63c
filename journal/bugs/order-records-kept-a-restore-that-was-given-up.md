# The order records kept the trades of a restore that was given up

**Found by** an independent test of the claim on their store, before release. 0.7.0 has it too.

**How it showed.** A failover was given up, and the old hosts ran on. The order records kept the standby's trades, and had those of the cut file twice.

**Cause.** The writer hid only files of earlier timelines, so that an old replica could not hide a new timeline's.

**Fix.** A writer touches the store only once most voters run its timeline, and then leaves in sight exactly that timeline's files.

**Test.** `after_a_restore_is_given_up_queries_find_only_the_old_timeline_again`.
