# One address used up a gateway's native connections

**Found by** listing the gateway's queues with their owners. A test on processes then showed it.

**How it showed.** A gateway with 400 open files got 400 connections that only waited. No customer could connect, natively or over HTTP.

**Cause.** Connections went to whoever came first.

**Fix.** When files run short, a holder of over a quarter of them gives way. A holder is a customer, or all who have no key. It loses its newest connections, from the address where it has most.

A limit for each address lost: it would turn away the makers behind one firewall. So did making the largest address give way, since a stranger could then close those makers' connections, and pull their quotes.

**Cost.** A customer that nearly fills a gateway by itself now loses connections for the last 64 files. Three customers together can still fill one.

**Tests.** `only_a_holder_of_too_many_gives_way_and_where_it_has_most` and `test_native_connections_without_a_key_keep_nobody_out`.
