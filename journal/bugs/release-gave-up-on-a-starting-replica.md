# The release gave up on a replica that was starting

**Found by** reading, and then shown on processes.

**How it showed.** `release --accept-unknown` went ahead after 5 s without a member that had yet to answer. A withdrawal that only its records told of could leave again.

**Cause.** A replica answers nobody until it has tried and opened its log, so one that is starting looks like one that is gone. One flag accepted both a silent member and an unknown end, and the runbook gives it after every failover and `--trust-disk`.

**Fix.** A silent member is waited for like one that has work left, and only `--without` leaves it out. That replaces two time limits.

**Test.** `a_replica_is_waited_for_until_it_has_said_that_it_has_no_work_left`, and on processes `the_sum_that_reopens_a_lost_account_allows_for_all_that_it_has_moved`.

**Cost.** With a member down, the release needs `--without`, and otherwise fails after 120 s. It says why after 5 s.
