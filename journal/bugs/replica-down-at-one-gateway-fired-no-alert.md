# A replica that only one gateway had lost fired no alert

**Found by** reading the rules. A test of them then showed it.

**How it showed.** One gateway reported `replica_down` and the other did not. No rule fired, although every trouble is to fire one, and that gateway was a failure nearer to having no majority.

**Cause.** `KestrelReplicaDown` waited for every gateway to say so, and the rule for all other troubles leaves this one out.

**Fix.** Any gateway's word fires it.

**Test.** `deploy/alerts.test.yml`.

**Cost.** None.
