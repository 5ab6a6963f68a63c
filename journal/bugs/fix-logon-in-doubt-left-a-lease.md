# A FIX logon in doubt pulled a later session's quotes

**Found by** a test of 0.7.0 from outside.

**How it showed.** A logon reached the leader just as an outage began, and failed. Its lease ran out long afterwards, and pulled the orders of the account's next session.

**Cause.** The lease was ended only if the fence had been answered, since a copy of a live logon looked the same. And that end was an ordinary request, which a gateway refuses in an outage.

**Fix.** A logon first opens its session, without a lease, which tells it from a copy. From the moment that it asks for a lease, its failure sends the word of a lost connection, which waits through any outage. It renews the lease while it reads the account.

**Test.** `a_logon_that_fails_is_in_doubt_or_is_given_up_leaves_no_lease`.
