# A FIX logon that failed renewed its lease

**Found by** reading the code.

**Cause.** A logon's fence ends the session's earlier connection and takes the lease. The logon then reads the account's orders, which can fail or take too long. Nothing ended the lease then.
So an engine that retried every few seconds kept its quotes up for as long as the reads failed, with no session to cancel them. After a single failure, the lease pulled the account's quotes up to a minute later, by when they may have been another process's.

**Fix.** A logon that fails behind its fence ends its lease at once, as a session that ends does.

Taking the lease only after the reads lost. The earlier connection's end would then pull the quotes at each takeover, and a refused lease could no longer fail the logon.

**Cost.** A failover whose first logon fails in this way loses its quotes, where a quick second one used to save them. A fence whose own answer is lost still leaves its lease to lapse: the gateway cannot tell it from a copy of a live session's logon.

**Test.** `a_logon_that_fails_or_is_given_up_ends_the_lease_that_it_has_taken`, against a played venue.
