# Idle callers of a feeder's health stopped its prices

**Found by** reading the code. A test then showed it.

**How it showed.** With 300 idle connections to `--health` and 256 open files, the feeder could not reach its source.

**Cause.** The listener took any number of connections, and kept them for good.

**Fix.** It uses the gateway's listener, which takes a quarter of the open files and closes the longest idle.

**Test.** `idle_callers_of_its_health_leave_a_feeder_its_open_files`.

**Cost.** None.
