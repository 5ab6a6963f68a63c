# A transfer came too late for a price that was logged after it

**Found by.** An independent test of sub-accounts, on real processes.

**How it showed.** A sub-account was liquidated although 5,000 had been sent to it earlier in the same block. Orders and reversals missed such money too.

**Cause.** A transfer was in neither account until the close, but the waterfall runs after each price.

**Fix.** Under rules 6 it arrives at its place in the log. Delivering it only before prices would have left the receiver's own orders without it.

**Test.** `a_transfer_counts_for_the_orders_and_prices_that_are_logged_after_it`.

**Cost.** Every transfer ends a stretch of requests that run in stages, as one from a sub-account already did.
