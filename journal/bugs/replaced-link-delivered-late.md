# Requests on a link that a gateway had given up ran after its later ones

**Found by.** An independent test of the connectors.

**How it showed.** A gateway's connection to the leader lost packets for about 5 s, and it dialled again. A dead maker's quote then ran after its
`Disconnect`, and rested for good. A socket's order ran after its own cancel had been told "never placed".

**Cause.** The kernel goes on sending what was written to a closed socket, and the leader checked only a forward's term. The gateway sends again only what
somebody still waits for, so nothing on the new link superseded those requests.

**Fix.** A replica takes no forward from a link once the same gateway has forwarded on a later one, and closes it.

A `Disconnect` still deletes its lease. A quote that is delayed at one gateway could so outlive it only if its client moves to another, and dies between resending an earlier
renewal and that quote. That was not reproduced.

**Test.** `a_link_forwards_nothing_after_a_later_one_of_its_gateway_has`.

**Cost.** A lock for each forward. Two processes that run under one gateway's number make each other dial again.
