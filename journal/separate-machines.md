# The staged engine on separate machines

## The questions

On one 32-core machine, five replicas, the gateways and the load take 24 cores at peak, and threads on an order's path wait for a core. That leaves three questions that only more machines can answer.

1. How far is `peak` from the null venue when no replica shares its cores, and do `hot-programs` and `panic` then keep up with their calls?
2. How high does `climb` go? Its load alone needs more cores than one machine has left.
3. Does a venue in three sites keep its promises at peak load when it loses the leader's site, gets it back, and then loses two replicas' power? One machine can neither carry that load through delaying relays nor drop unsynced writes.
