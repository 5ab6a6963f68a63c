# A reversal was paired with another timeline's deposit

**Found by** an independent test of restores, on processes, before release.

**How it showed.** One timeline had a deposit of 5,000, and a sibling had 500 under the same reference. A third, which had the 5,000, reversed it. A further restore of that one's backup gave the 5,000 back, and listed nothing.

**Cause.** A reversal was taken to mean the latest deposit under its reference in any timeline. With the 500 it came to nothing, so both were dropped.

**Fix.** It means the latest that its own timeline has. The descent comes from the old folders, and from the store's note of its last timeline.

That left the fault where no source told the descent, since a store forgot it with the next restore, and an unknown descent counted as any. A store now keeps the descent of each timeline that it gives up.
Where an earlier release has forgotten it, the two are not paired: the deposit is listed, and the reversal is carried over or listed by itself, so that neither is dropped in silence.

**Tests.** `a_reversal_means_no_deposit_of_a_history_that_its_own_does_not_come_from`, `a_reversal_means_a_deposit_only_if_its_timeline_came_from_that_one_however_long_ago`.

**Cost.** One small file for each timeline that is given up.
