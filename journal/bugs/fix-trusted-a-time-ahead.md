# A resent FIX order traded twice if its time was ahead

**Found by** a test of 0.7.0 from outside.

**How it showed.** An application wrote `TransactTime` in local time, east of UTC. Once the archive had dropped its order, a resend ran it again.

**Cause.** An order that the archive lacks was taken for new if it was made after the archive begins. Nothing checked that time.

**Fix.** The state keeps the latest time of making that was over 30 s ahead when its order ran. A resend proves itself new only by a later time, which is not ahead now. Otherwise it is refused. Rejecting such orders at first sight lost, since it would stop firms that trade today.

**Cost.** Such a firm's resends are refused even if they never ran, unless the archive has its whole history.

**Test.** `a_time_that_is_or_was_ahead_proves_no_resent_order_new` and `the_latest_time_of_making_that_lay_ahead_is_kept`.
