# A drill or a practice restore wrote into the live order records

**Found by** a test of 0.7.0 from outside.

**How it showed.** A drill that was started with the live `--order-records` added its trades to the live venue's. A practice restore on the standby's hosts hid every live file since its backup. Nothing warned of either.

**Cause.** That store was opened without the guards of the permanent records' stores.

**Fix.** The writer claims it in the same way before it writes or renames anything, and raises `order_records_behind` if it is refused. The store now has `_hosts` and `_lineage.json`, which 0.7.0 ignores. A folder with only 0.7.0's files counts as its venue's too.

**Cost.** After a failover to other hosts, `_hosts` must be deleted there as well.

**Test.** `no_drill_no_restore_on_other_hosts_and_no_old_replica_changes_a_store`.
