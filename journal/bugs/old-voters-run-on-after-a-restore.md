# Old voters run on after a restore

**Found by.** Reading the documents' limits.

**How it shows.** Five voters are restored on other addresses while three old ones run on. An old gateway acknowledges an order, which the restored venue never sees.

**Cause.** A replica hears that its history was given up only from a peer. The old voters are a majority, and reach no restored one.

**Fix, where they share a store.** A restore from a continuous backup leaves the new addresses there, and a store of records shows the history that has taken it over. Each replica reads both as it starts and once a second, and stops if it was left out.
So a region that comes back after a failover does not trade. It marks nothing in its folder, so that a restore can still be given up.

**What is left.** To old voters that reach no such store, it looks just like two voters being down, which they must ride out, or like a [drill](restore-drill-stops-live-voters.md), which must not
stop them. No rule among the replicas can tell these apart. A lease from a service outside the venue could, and was not built: all trading would then depend on that
service. So the runbook's first step is to stop every replica.

**A standby with the old host names** at first left no word, since it looks like a restore in place. Stopping every old replica at the fence would stop a late one in place before a peer has told it of the new history, and so before it has noted its payments, and an observer would no longer start afresh by itself.
Stopping a replica once it leads would leave it a moment in which to acknowledge. So every restore now leaves the fence, and a replica whose address it lists stops rather than link with a majority of its own history. A restore in place never leaves such a majority.
The fence goes to the history that was newest when the restore began, or a slow voter's restore would fence the history that the others have begun meanwhile.

A store of records still goes by addresses alone. It follows a majority that is put back from old folders, and those look just like the old region.

**Tests.** `old_replicas_that_a_restore_has_left_behind_learn_of_it_from_the_backup`, `old_voters_form_no_majority_beside_a_standby_with_their_addresses` and `a_history_on_other_addresses_takes_a_store_over_only_on_the_operators_word`. `tests/known/old_voters_run_on_after_a_restore.py` shows what is left.

**Cost.** One read of each store a second, and a start that is 1 s slower while a store hangs.
