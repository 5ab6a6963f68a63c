# A restored replica noted its backup's blocks as the new timeline's

**Found by** an independent test of [an earlier fix](restore-forgets-the-last-seconds.md), and by a test of restores, before release.

**How it showed.** A quick second restore told the operator to send deposits again that the backup had. A viewer from the backup also passed for given anew, so a late replica could not remove it. That test's first failure was wrongly put down to a gateway that lagged.

**Cause.** Every executed block was noted under the replica's timeline, although it first replays its backup's log.

**Fix.** Blocks up to the last restore are not noted.

**Test.** `a_latecomers_records_count_after_two_restores_of_one_backup`.
