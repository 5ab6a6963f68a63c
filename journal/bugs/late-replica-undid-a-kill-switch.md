# A kill switch or a closing that only a late replica knew of was undone

**Found by** a test of 0.7.0 from outside. The manual called it a limit.

**How it showed.** After a backup a firm turned its kill switch on, and the operator froze another firm. The founders
of the restore knew of neither. A replica then read its old folder. The freeze was carried over, and the stopped firm
could trade.

**Cause.** A late replica's entry could take rights away, but had no place for a setting or a closing, and the state
did not note which settings had been decided since the restore.

**Fix.** Under rules 8 that entry has the later settings, and the stricter value holds as it does for founders. It
has complete closings too, once their money has left. The state notes each setting that a request loosens, and a firm's
kill switch apart from each of its limits. That costs one row for each such setting, in restored venues only.

**Tests.** `a_late_replica_carries_over_each_limit_that_the_firm_has_not_set_since`,
`a_late_replica_keeps_an_account_closed_unless_a_deposit_is_due`, and the model's `kill_switches_and_firms_limits`.
