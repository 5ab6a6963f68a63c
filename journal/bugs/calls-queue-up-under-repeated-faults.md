# Calls queue up under repeated faults

**Found by** runs with faults at peak load, and by an independent check in which a leader died at every boundary.

**How it shows.** In `scenarios/chaos.toml` the median call [waited 29 s](chaos-run-collapses.md#the-run-that-passed), and 4.7 of 18 million were refused. Order and atomicity held.

**Cause.** Calls settle only in a leader's window. A new leader sealed an open slow block at the last logged count, and no window opens without a leader. Calls keep arriving, and the next fault comes before the backlog has gone.

**Fix.** A new leader [finishes the open boundary](../finishing-a-boundary.md), and a backlog drains in [longer windows](../own-time-window.md). `chaos.toml` has not been run again since.

**Test.** `a_leader_that_dies_as_its_trial_begins_costs_no_call_its_boundary`, and `no_call_slips_when_the_leader_is_lost_within_a_boundary` in the simulator.
