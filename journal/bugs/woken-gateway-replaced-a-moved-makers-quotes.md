# A gateway that woke replaced a moved maker's quotes

**Found by** an independent test of the clients.

**How it showed.** A maker posted a bid at 99 into a hung gateway, signed a lease at another, and bid 90 there. The first gateway woke, and the old mass quote replaced the new one. The new lease shielded it, and it filled.

**Cause.** A newer lease only spared its markets when the old one ended. Until then the old socket's orders ran, and a waking gateway even renewed the lease for them.

**Fix.** Every order under a lease [names it](far-gateway-expired-leased-orders.md). Under rules 6 it expires if the wallet has a running lease for its market that was signed after both.
A second process is not shut out, as its later orders have higher nonces.

An independent test of that fix showed that an old empty ladder or cancel-all still pulled the new quotes. A batch of 999 orders had no room to name its lease, and another wallet's orders named none.
Now every action that could change later quotes names the lease, and that name does not count against the limit on operations. Having them expire with the lease, as orders do, lost:
a cancel-all would leave orders in markets that the lease never covered. They expire only if the wallet has moved.

**Cost.** Two look-ups among the account's leases for each such action. A cancel-all that was signed before another process of its wallet signed a lease, and arrives after that, is rejected and must be signed again.

**Tests.** `an_action_that_is_sent_under_a_lease_runs_only_while_that_does`, `nothing_from_a_socket_that_its_maker_has_left_changes_the_new_quotes` and `test_a_woken_gateway_changes_no_quotes_of_a_maker_that_has_moved`.
