# A lease in doubt kept the acknowledged one from pulling anything

**Found by** an independent test of makers through outages.

**How it showed.** A wallet signed a second lease as an outage began, got 504, resent it and got `err`. When it closed its socket, its quotes stayed for that lease's 30 s.

**Cause.** The lease had run, and stood in for the wallet's earlier one. The socket knew only leases whose first attempt was answered.

**Fix.** A socket remembers the leases that may have run, and ends them when it closes. A resend on the same socket carries the first attempt's mark, so it is accepted and renewed.

**Cost.** None.

**Tests.** `test_a_lease_in_doubt_ends_with_its_socket_and_its_resend_is_accepted`.
