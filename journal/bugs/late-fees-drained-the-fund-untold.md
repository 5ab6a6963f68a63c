# A late replica's fees drained the fund untold

**Found by** an independent test of restores, on processes, before release.

**How it showed.** Only late replicas knew that 200 of fees had been earned and withdrawn after the backup. The insurance fund paid them into debt, which customers' withdrawals then shared. No list or alarm named the sum.

**Cause.** Only the founders' plan asked what the fees lack.

**Fix.** A late replica asks too before it offers them. It logs the sum and raises `not_carried_over`, so `release` prints it.

**Test.** `a_latecomer_lists_what_the_fees_lack_of_its_withdrawals_until_they_are_booked`.

**Cost.** None.
