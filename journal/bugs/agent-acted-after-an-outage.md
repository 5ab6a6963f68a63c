# An agent acted after its end, in the first block after an outage

**Found by** an independent test of keys and custody, on processes.

**How it showed.** An agent's time ran out while the replicas were paused. A cancel that it signed 4 s later removed the account's order.

**Cause.** A close ended agents by the time of the close before it.

**Fix.** From rules 6 it goes by its own time.

**Tests.** `an_agent_whose_time_ran_out_in_an_outage_does_not_act_in_the_next_block`.
