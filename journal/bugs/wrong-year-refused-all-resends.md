# One wrong year had all an account's resends refused

**Found by** a tester of this round's fixes.

**How it showed.** After an order with a `TransactTime` in 2099, no resent order ran.

**Cause.** A resend had to be later than the latest time that had been ahead.

**Fix.** Times over a day ahead are kept apart, as a range.

**Test.** `a_time_that_is_or_was_ahead_proves_no_resent_order_new`.
