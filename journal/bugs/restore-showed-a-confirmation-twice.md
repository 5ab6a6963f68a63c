# The custody feed showed a confirmed withdrawal again

**Found by** an independent test of restores.

**How it showed.** After a restore, the feed showed a paid two-step withdrawal under a new cursor. So it did voids and reversals.

**Cause.** Only requests and one-step withdrawals were kept out of the feed when they ran again.

**Fix.** Under rules 6 no step that runs again is told to custody. The totals that the feed is checked against allow for that.

**Cost.** `requested_again` can be negative.

**Test.** `a_restore_tells_custody_of_no_step_again`.
