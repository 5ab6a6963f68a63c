# A gateway that was out of touch gave final refusals by old rules

**Found by** an independent test of upgrades.

**How it showed.** A gateway that had just started said that public reads need newer rules, or are private. One that was cut off during an activation said `err` to a resent bracket that had filled.

**Cause.** A gateway took the newest rules that it had heard of for those in force. They are only a lower bound, and rules 1 at a start.

**Fix.** While it has no leader or no feed, a read that newer rules would allow is `Unavailable`. Before it gives `err` for an action that it has not sent, a gateway asks the replicas for the rules, unless it already has the newest that it knows.

**Cost.** Until an activation, each such `err` costs one read.

**Tests.** `a_gateway_that_may_have_missed_an_activation_refuses_no_read_by_the_old_rules`.
