# A long outage of a venue that was ahead passed for a correction of the clocks

**Found by** an independent test of a limit that this journal admitted.

**How it showed.** The venue was 55 s ahead, and all replicas were down for 65 s. A dead-man switch of 30 s had not fired afterwards, and the dead maker's quote filled.

**Cause.** Clocks that had gained over a minute and reached the venue's time were taken to have been set. A wall clock alone cannot tell.

**Fix.** Replicas also store when their host started, by the voters' clocks. Setting the clocks moves that time, and an outage does not. After a reboot nothing can tell, so up to 90 s are counted: firing early is the safe error, and this puts the venue at most 63 s ahead.

**Cost.** A second small file while the venue is ahead, which earlier releases ignore. After a reboot, a switch of over 63 s can still be late.

**Tests.** `an_outage_that_outlasts_the_error_counts_and_after_a_reboot_still_ends_every_lease`.
