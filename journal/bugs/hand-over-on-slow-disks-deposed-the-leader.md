# A hand-over on slow disks ended in an election

**Found by** an independent test of replication under faults.

**How it showed.** With syncs of 250 ms, 16 of 18 hand-overs ended in an election, and orders were refused.

**Cause.** A try left out the sync of the successor's own vote. The leader gave up and logged again, and the late request for votes, with its shorter log, only deposed it.

**Fix.** The leader times how long each follower takes to store an entry, and a try lasts twice that much longer. A candidate also waits for votes as much longer as its own took to sync: it gave up after 100 ms, and needed a second term. A disk that stalls just as the try begins can still cause an election, as a leader's crash would.

**Cost.** A try that fails holds orders for up to 1.5 s more, if the disks were that slow before it.

**Test.** `a_handover_on_slow_disks_reaches_its_successor_in_one_term`.

**Still open** if the successor's own disk is fast.

## A fast disk among slow ones

An independent test of that fix slowed only three disks, and handed over to a fast one: 21 of 24 tries ended in elections. A candidate's own sync says nothing of its voters'. Each replica now also times how long an entry takes to commit, which is what a majority needs for a sync, and waits for votes twice that much longer.

A first test did not fail without the fix. How long a vote takes depends on where its disk is in a sync, so `a_handover_to_a_fast_disk_waits_for_the_votes_of_slow_ones` tries ten points of the sync.

On real processes, six hand-overs of six now take one term, with syncs of 250 and of 400 ms. At 250 ms nothing is refused. At 400 ms the votes take up to 800 ms, and 29 of 451 orders were refused. That stays open, since a gateway must refuse within about a second of losing its leader. With syncs of 700 ms a hand-over can still take several terms.
