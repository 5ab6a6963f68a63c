# Tests raced the oracle after an outage

**Found by** CI, in which a strict expected failure passed: an immediate order that filled nothing was `rejected`, and not `iocCancelRejected`.

**How it showed.** Once. It repeats if all replicas are paused for 5 s just before that test, and not with 4 s.

**Cause.** The tests of a file share a venue. The test before it had paused every replica for 10 s, which left the marks stale. `cluster wait` does not wait for the oracle, so the order could come before the next price, and was rightly refused. The test did not look at that answer. The API's history was right.

**Fix.** Marks last for an hour in every venue of `tests/compat`, unless a test asks otherwise. So neither an earlier test's outage nor a stall of the host refuses an order. The fault test in `test_chaos.py` keeps the default of 5 s. The expected failure now asserts its order's answer first.

**Test.** `test_its_oracle_makes_the_marks_fresh_again_after_an_outage` checks the oracle, which the others now do without.
