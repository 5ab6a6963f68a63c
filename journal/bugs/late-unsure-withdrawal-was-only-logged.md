# A late replica took a withdrawal that no feed had shown, and the release said nothing

**Found by** an independent test of restores, on processes.

**How it showed.** A leader and one follower logged withdrawals that were never committed, and joined the restored venue late. The customer was debited, and nothing made custody pay.

**Cause.** Such a withdrawal must be booked, since it may have been paid. Founders list it, but a late replica only logged it.

**Fix.** It is named in `not_carried_over`, which the release prints.

**Test.** `a_latecomer_lists_a_withdrawal_that_may_never_have_been_committed`.
