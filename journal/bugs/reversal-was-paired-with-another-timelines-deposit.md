# A reversal was paired with another timeline's deposit

**Found by** an independent test of restores, on processes, before release.

**How it showed.** One timeline had a deposit of 5,000, and a sibling had 500 under the same reference. A third, which had the 5,000, reversed it. A further restore of that one's backup gave the 5,000 back, and listed nothing.

**Cause.** A reversal was taken to mean the latest deposit under its reference in any timeline. With the 500 it came to nothing, so both were dropped.

**Fix.** It means the latest that its own timeline has. The descent comes from the old folders, and from the store's note of its last timeline.

**Test.** `a_reversal_means_no_deposit_of_a_history_that_its_own_does_not_come_from`. It also asserts the fault where no source tells the descent.

**Cost.** None. Records keep no descent of a timeline that has been replaced. So the fault remains if only a late replica knows of the reversal, and has no old folder.
