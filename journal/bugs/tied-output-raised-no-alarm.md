# Two replicas whose output differed raised no alarm

**Found by.** A reading of the monitor, and then a test on processes.

**How it showed.** Three replicas stalled, and one of the other two gave a wrong update. No gateway could pass that block on, and nothing was checkpointed. Neither replica raised an alarm.

**Cause.** `no_agreement` went by state hashes alone. Two with different states did raise it.

**Fix.** It is also raised while the output of a boundary after the last agreed one is disputed. What a replica serves is unchanged.

**Test.** `the_only_two_that_execute_raise_an_alarm_if_only_their_output_differs`.

**Cost.** None.
