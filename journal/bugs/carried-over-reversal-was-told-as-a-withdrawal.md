# A carried-over reversal was told as a withdrawal

**Found by** the checker of clients' records, once, in a run with a restore.

**How it showed.** A restore carried a reversal over with 137 unrecovered. The venue later collected that as `WithdrawalRequested`, although nobody had requested it.

**Cause.** A reversal that ran again left its rest as a plain debt to the venue.

**Fix.** Under rules 6 the [rest stays the deposit's](restore-called-a-short-reversal-whole.md), and is collected as `DepositReversed`.

**Test.** `the_rest_of_a_carried_over_reversal_is_collected_as_a_reversal`.

**Cost.** None.
