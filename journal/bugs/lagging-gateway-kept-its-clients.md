# A gateway that fell behind kept its clients, and told nobody

**Found by** an independent test with a thin line between a gateway and the replicas.

**How it showed.** The gateway fell 20 s behind, stayed ready and answered `Pong { serving: true }`. The oracle feeder stayed with it, so the whole venue's mark was stale half of the time. Its sockets got fresh books, old fills and no warning.

**Cause.** Pings, `/readyz` and the sockets' watch each asked only when a block last arrived, and never how old that block was.

**Fix.** All three compare the gateway's last block with the last that two replicas have executed. The leader alone is no measure, since no gateway can be further on than the second replica. A gateway that is 2 s behind is not ready, and after 2 s of that it does not serve. Sockets are told at 5 s.

**Cost.** If every gateway is that far behind, native clients keep moving until one has caught up.

**Tests.** `a_gateway_whose_feed_falls_ever_further_behind_does_not_serve_until_it_is_level`.
