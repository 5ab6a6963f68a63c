# `Pending::wait` hung if the session ended after a doubt

**Found by** an independent test of the native clients.

**How it showed.** An order was in doubt, its key was revoked, and the second `wait` never returned. `kestrel
cancel-on-disconnect` likewise went on saying "armed".

**Cause.** Only waiters with a deadline were told of the end, and a doubt clears the deadline.

**Fix.** At the end, every unanswered request gets `Ended`, and is dropped. `Client::ended` tells the command.

**Test.** `a_request_in_doubt_is_told_when_its_session_ends`.

**Cost.** None.
