# A holder got round its lock-up as its own lender

**Found by.** An independent test of the programs.

**How it showed.** A holder pledged its shares to itself, deposited 10,000, and foreclosed on itself seconds later.

**Cause.** A foreclosure does not look at the lock, since a borrower could then block its lender with a deposit.

**Fix.** It does if the lender is the holder. Shares that were queued, or pledged to another, still go on: a second account could do as much, and the new money stays locked.

**Test.** `a_holder_who_is_its_own_lender_keeps_its_lock_up`.

**Cost.** None.
