# A gateway that woke replaced a moved maker's quotes

**Found by** an independent test of the clients.

**How it showed.** A maker posted a bid at 99 into a hung gateway, signed a lease at another, and bid 90 there. The first gateway woke, and the old mass quote replaced the new one. The new lease shielded it, and it filled.

**Cause.** A newer lease only spared its markets when the old one ended. Until then the old socket's orders ran, and a waking gateway even renewed the lease for them.

**Fix.** Every order under a lease [names it](far-gateway-expired-leased-orders.md). Under rules 6 it expires if the wallet has a running lease for its market that was signed after both.
A second process is not shut out, as its later orders have higher nonces.

**Still open** for a batch of 999 orders, which has no room to name its lease, and for orders that another wallet signs than the lease. An independent test of this fix showed that an old empty ladder or cancel-all
still runs, and pulls the new quotes. Having those name the lease was not tried: they would also expire when it has run out, and leave orders in markets that it never covered.

**Cost.** Two look-ups among the account's leases for each such action.

**Test.** `an_action_that_is_sent_under_a_lease_runs_only_while_that_does`.
