# A replica believed another venue's backup

**Found by** an independent test of faults, on processes, before release.

**How it showed.** A venue's `--backup-to` named a place with another venue's backup. When that other venue was restored elsewhere, all five replicas exited. After a loss of power they waited for a leader with the other's last block.

**Cause.** Every venue's first history has the same id, and a backup's files do not name their cluster. Shipping compared the place's claim, but the two reads at a start did not.

**Fix.** Both ignore a place whose last claim is another cluster's. One whose claim is damaged is still believed, since that errs on the safe side.

**Test.** `a_backup_says_nothing_against_another_cluster`.

**Cost.** None.
