# A sub-account's debt was shown twice

**Found by** an independent test of closing and restoring, on processes.

**How it showed.** After a restore, `kestrel account` said that a sub-account owed 3,832, although 1,920 cleared everything.

**Cause.** It owed its master, and stood surety for the master's debt to the venue. The figure added the two, but the same money pays both.

**Fix.** The figure counts the larger of the two. What the exchange holds back is unchanged.

**Tests.** `money_that_a_sub_account_owes_through_its_master_is_shown_once`.
