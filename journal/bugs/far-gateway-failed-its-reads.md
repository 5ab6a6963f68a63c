# A gateway that is a second from the replicas fails its reads

**Found by** an independent test of gateways on slow lines.

**How it showed.** With a round trip of about 1 s, most reads got 503, while orders ran.

**Cause.** A read has 2 s. It may wait for the probe under way, then for its own, and then for one or two rounds of answers.

**Tried, and not kept.** Giving a read four round trips more answered all of twenty at 1.1 s, in a test of the gateway's logic. But those failures are how such a gateway's sockets learn that it is unfit, and how its native clients
come to leave for a better one. With the change, a socket got books that were over a second old, and no `error`. A 503 is a true answer, and `/readyz` fails with it, so the manual now states the limit instead.

**Tests.** `a_gateway_whose_reads_all_time_out_says_so_and_its_clients_move_on` and `a_gateway_whose_reads_are_slow_but_in_time_is_ready`.
