# On slow disks an owed window ran calls that had expired

**Found by** a reading of the seal's policy, and then shown in its test harness.

**How it showed.** With commits of 1.5 s, a call settled 0.7 s after its expiry.

**Cause.** Calls settle at their close's time. A window whose close is over a second old is skipped, but an owed one never is, or slow
disks would settle nothing.

**Fix.** Once the close is that old, a trial stops before a call that has expired since. The next boundary's time is past the expiry,
so it reverts there, and the queue still moves. It is the leader's choice, and needs no rules. Skipping owed windows too would have starved all calls.

**Test.** `on_slow_disks_an_owed_window_runs_no_call_that_expired_since_its_close`.

**Cost.** Calls behind such a call wait for one more boundary, or three if it was not the first.
