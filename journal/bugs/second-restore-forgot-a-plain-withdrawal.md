# A second restore forgot a withdrawal without a reference

**Found by** an independent test of restores.

**How it showed.** A late folder carried a plain withdrawal over. A restore to just before that dropped it, and did not list it.

**Cause.** A request that can no longer run was taken for one that had run. After a restore that holds for every earlier request.

**Fix.** A withdrawal that the restored history took later cannot have run in it, and is taken at once. Any other doubtful one is listed. `restore` now notes all that it has read in the replica's store, so replicas settle it from their records before the release.

**Cost.** None.

**Test.** `a_second_restore_takes_a_plain_withdrawal_that_the_first_history_took_only_later`.
