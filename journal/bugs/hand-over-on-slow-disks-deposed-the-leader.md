# A hand-over on slow disks ended in an election

**Found by** an independent test of replication under faults.

**How it showed.** With syncs of 250 ms, 16 of 18 hand-overs ended in an election, and orders were refused.

**Cause.** A try left out the sync of the successor's own vote. The leader gave up and logged again, and the late request for votes, with its shorter log, only deposed it.

**Fix.** The leader times how long each follower takes to store an entry, and a try lasts twice that much longer. A candidate also waits for votes as much longer as its own took to sync: it gave up after 100 ms, and needed a second term. A disk that stalls just as the try begins can still cause an election, as a leader's crash would.

**Cost.** A try that fails holds orders for up to 1.5 s more, if the disks were that slow before it.

**Test.** `a_handover_on_slow_disks_reaches_its_successor_in_one_term`.

**Still open** if the successor's own disk is fast.
