# Going back hid a late replica's withdrawals

**Found by** an independent test of upgrades, on processes, before release.

**How it showed.** The operator restored with `--keep-rules`, and went back to 0.5.0 as soon as the venue served, as the manual said. Two late replicas alone knew of a paid withdrawal. They never booked it, and raised no alarm.

**Cause.** The abandoned records had a `waive_exits`, which 0.5.0 cannot decode. It retries that file for good, and its `release` does not wait.

**Fix.** Release 0.5.0 cannot change, so the procedure did. Every replica starts on the new build, which releases withdrawals only once all have booked what they know. The tester's script passes in that order.

**Test.** None in CI, since the fault is the old release's.

**Cost.** None.
