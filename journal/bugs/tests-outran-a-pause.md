# Tests went on before a paused node had stopped

**Found by** a second reading of the tests.

**How it showed.** It has failed no run yet. Four tests paused a node, and at once sent it requests or moved its folders.

**Cause.** One thread takes `SIGSTOP`, and stops the rest only when it next runs. On a busy machine they go on serving until then.

**Fix.** `LocalCluster::pause_fully` waits until the kernel reports the whole process as stopped.

**Test.** `a_gateway_that_was_paused_across_an_activation_runs_nothing_that_another_has_refused`, and the three others, with their assertions unchanged.

**Cost.** None.
