# Clients with a lease never went back to their gateway

**Found by** an independent test of the connectors.

**How it showed.** After both gateways had been restarted in turn, all eight makers with cancel on disconnect were on one, and stayed.

**Cause.** The end of a connection ends its lease, so a client with one never moved of its own accord.

**Fix.** It moves, and keeps the old connection open until the lease is renewed at home, as it already did after a failure.

**Test.** `clients_with_leases_go_home_too_and_keep_their_quotes`.

**Cost.** The move holds up a renewal by about two blocks.
