# An account with 64 leases could not resume over FIX

**Found by** a tester of this round's fixes.

**How it showed.** After its gateway had died, each logon got "no room" until a lease ran out.

**Cause.** A logon takes its own lease before it ends its predecessor's.

**Fix.** If there is no room for both, it ends that one first.

**Test.** `a_logon_takes_its_predecessors_place_among_the_leases`.
