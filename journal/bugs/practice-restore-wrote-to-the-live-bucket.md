# A practice restore wrote to the live venue's bucket

**Found by** reading, during an independent test of backups.

**How it showed.** `restore --records` with the live store and a cluster file of other hosts succeeded, and put its notes there.

**Cause.** Only a running replica looked at `_hosts`. The restore asked only whether another cluster used the place.

**Fix.** Both ask one function, and the restore refuses before it writes. After a real move, the operator deletes `_hosts` before the restore and not after it.

**Test.** `a_history_on_other_addresses_takes_a_store_over_only_on_the_operators_word`.
