# Sound clients were dropped as stuck

**Found by** small runs under faults, and a reading of the gateway's watchdog.

**How it showed.** Clients got `Bye: Stuck` although the venue was serving them. Each came back with all its resends.

**Cause.** The watchdog counted its time in blocks, and a gateway that catches up publishes hundreds at once. And a connection was spared while it queued for the archives,
but not if its turn had come just before the watchdog looked.

**Fix.** Blocks within 50 ms of each other count once. A connection that queued at any time in a round is spared for that round.

**Test.** `blocks_that_come_in_a_burst_make_nobody_stuck`, `a_connection_whose_turn_has_just_come_gets_a_whole_round`.

**Cost.** A connection that really is stuck can stay for one more round, of 10 s.
