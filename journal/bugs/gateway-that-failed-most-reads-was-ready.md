# A gateway that failed most reads was ready

It came with [giving its own read as long as a client's](slow-gateway-passes-for-unwell.md).

**Found by** an independent test of that change, three times of three.

**How it showed.** With replicas' traffic 0.8 s late, `/readyz` gave 200 while over half of the reads failed.

**Cause.** A read takes two to three round trips, by the phase of the probe under way, and one success in 10 s was enough.

**Fix.** A read of over 1 s counts only if four more pass, sent 250 ms apart, which meets the phases in turn. A shorter patience was not taken: it would call a gateway unready whose reads all pass, unless it had the luck of a good phase.

**Test.** `a_gateway_whose_reads_pass_only_by_luck_is_not_ready`.

**Cost.** Four more reads after each slow one.
