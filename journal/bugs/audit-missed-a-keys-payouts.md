# The audit of operators' keys left out their payouts

**Found by** an independent test of the back office.

**How it showed.** `records show 0 --kind action,key` showed no confirmation, void or reversal.

**Cause.** These movements have no plain operation, so only their `reference` record names the key.

**Fix.** For account 0, the command counts those records as actions. That also mends the audit of records that are already written. In the Parquet files their kind is still `reference`.

**Test.** `the_audit_of_keys_has_their_confirmations_voids_and_reversals`.
