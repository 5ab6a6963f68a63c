# A starved gateway refused small makers' cancels

**Found by** the [load test of sockets](../socket-api.md) on 0.9 of a core.

**How it showed.** 65 of 500 cancels by makers who sent five actions a second got 429.

**Cause.** A caller whose oldest action has waited 250 ms for its signature check is taken to be flooding. With too few cores, everybody's waits that long.

**Fix.** A caller's cancel is refused only if 64 others of its own wait too. The load test was not repeated.

**Cost.** Those cancels are late instead, and their socket's later actions wait for them.

**Test.** `a_starved_gateway_refuses_no_small_makers_cancel`.
