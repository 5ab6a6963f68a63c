# A maker that died soon after reconnecting kept its quotes until its lease ran out

**Found by** an independent test of makers that reconnect.

**How it showed.** Its gateway was killed. It logged on at another, quoted, and died before its next renewal. A taker filled it 5 s later.

**Cause.** A gateway told of a connection's end only if a lease had been sent on that very connection.

**Fix.** Under rules 6 the look-up of a logon's key also says whether the session has a lease. Telling of every connection would have cost each one an update and a session. A connection without a request is still not told of, since clients probe their home gateway in their own session.

**Cost.** A new query, `Logon`.

**Tests.** `a_connection_that_goes_on_with_a_leased_session_is_told_of_once_it_has_sent_a_request`.
