# Two replicas with the same fault are believed

**Found by** comparing the manual's limits with its promise that all replicas agree.

**How it showed.** In a test of the gateway, two replicas gave the same wrong update, and a client got it. No real run has shown it.

**Cause.** A gateway releases a block once [two replicas](../two-witnesses.md) vouch for it.

**Open.** Nothing was built. Asking for three would stop the venue whenever two replicas are down and a third lags, and would make every answer wait for the third fastest.
It would only move the limit, since no count of replicas finds a bug that all of them share.

**Test.** `known_two_replicas_with_the_same_fault_are_believed`.
