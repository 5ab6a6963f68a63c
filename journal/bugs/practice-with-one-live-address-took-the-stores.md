# A practice venue that kept one live address took the live stores over

**Found by** reading, and then shown on processes.

**How it showed.** A backup was restored with a copy of the cluster file in which only some addresses had changed, and with the live store of records. The store took the practice history, which makes the live replicas at the other addresses stop. The continuous backup let such a history in too.

**Cause.** One address in common counted as proof that the old replicas had stopped.

**Fix.** Both stores ask one function, which wants most addresses in common. Two venues cannot both have a majority running on those.

**Test.** `a_history_on_other_addresses_takes_a_store_over_only_on_the_operators_word` and `a_restore_gets_into_a_place_only_if_it_keeps_most_addresses`.

**Cost.** After a real restore with three or four new addresses of five, the operator deletes `_hosts` and gives a new `--backup-to`, as with five.
