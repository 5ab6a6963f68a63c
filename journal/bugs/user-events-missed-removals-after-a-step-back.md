# After a step back, `userEvents` missed what was removed while it started

**Found by** an independent reading of the code, and then shown on a cluster.

**How it showed.** The archive had aged and the time had stepped back. A subscription waited out an outage, and never told of an order that was removed meanwhile.

**Cause.** The archive then says of every page that it may lack something, so the records were asked. They hold no endings of orders, and their empty page passed for whole.

**Fix.** Endings are read from the archive alone.

**Test.** `user_events_that_wait_after_a_step_back_tell_what_was_removed_meanwhile`.

**Cost.** None.
