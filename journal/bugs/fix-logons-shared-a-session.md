# FIX logons of one name shared a session

**Found by** a test of 0.7.0 from outside.

**How it showed.** Two logons 3 ms apart both traded. A copy of a logon worked again once its key had had 128 other sessions. A gateway that woke from a stall ended the lease of the connection that had replaced its own.

**Cause.** A logon looked for its name's native session, made one up if there was none, and raised that session's number. So two could both find none, a forgotten session forgot the logon, and one connection could name another's renewals.

**Fix.** Each logon opens a session of its own, with its `SendingTime` in the id. A key never opens an id twice. Only then does it list the name's sessions: it fails if one is later, takes its lease, and ends the others.

Looking again after the old fence lost. It needs all logons to agree on which session to keep, and leaves the other two faults.

**Cost.** A logon has up to four rounds of requests, where it had one. Each uses one of the 128 sessions that a key remembers, so rules 8 forget ended ones first. A key whose forgotten sessions lie in the future cannot log on until then.

**Test.** `of_two_logons_in_any_order_only_the_later_trades_and_holds_a_lease`, over 8,192 interleavings, and `a_logon_works_once_even_if_its_key_has_forgotten_it`.
