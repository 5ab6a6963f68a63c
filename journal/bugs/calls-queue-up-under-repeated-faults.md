# Calls queue up under repeated faults

**Found by** runs with faults at peak load, and by an independent check in which a leader died at every boundary.

**How it shows.** In `scenarios/chaos.toml` the median call [waited 29 s](chaos-run-collapses.md#the-run-that-passed), and 4.7 of 18 million were refused. Order and atomicity held.

**Cause.** Calls settle only in a leader's window. A new leader seals an open slow block at the last logged count, and no window opens without a leader. Calls keep arriving, and the next fault comes before the backlog has gone.

**Still open.** No fix was built. A new leader could take the trial up again, but it may first have to execute seconds of backlog, and every order would wait for that. Longer windows would hold up matching too.

**Test.** `known_a_leader_that_dies_as_its_trial_begins_costs_every_call_a_boundary` shows one lost window, and not the backlog.
