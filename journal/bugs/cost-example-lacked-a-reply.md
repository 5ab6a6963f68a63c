# The example `cost` panicked

**How it showed.** Its rebalance was trapped with E24.

**Cause.** The vault has come to send its batch with `TryTrade`, to which the example's driver gave an empty reply. No test ran the example.

**Fix.** The driver answers that request.

**Test.** `the_driver_commits_each_call`, in the example itself.
