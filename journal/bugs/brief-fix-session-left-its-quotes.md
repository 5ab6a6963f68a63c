# A FIX session that ended just after its logon left its quotes

**Found by** an independent test of cancel on disconnect.

**How it showed.** A client logged on with `CancelOnDisconnect`, and at once logged out or closed its socket. Its orders stayed for the whole lease, and the lapse then cancelled those of whichever session was trading by then.

**Cause.** The logon takes the lease on a connection of its own. A gateway ends a lease only for a connection that has sent a request, and the session's line sent its first renewal only after its welcome.

**Fix.** The client's socket is neither read nor written until that renewal is on its way. Holding back only the reads would leave a failed write of the logon's answer to end the session just as early.

**What failed.** The first attempt only paused the reads. Its unit test passed, but a real gateway answered no such logon: a poll loop first serves a new socket after reading it, and never reads one that begins paused. The codec now asks for its first turn.

**Tests.** `a_client_is_neither_read_nor_answered_until_its_line_holds_the_lease` and `test_a_logout_right_behind_the_logon_pulls_the_quotes_at_once`.
