# A restore kept the numbers of entries that the cluster had replaced

## Found by

A trial of the documents' limits and the journal's open items.

## How it showed

A leader logged a purchase of 3 that reached nobody. The others went on, and the account bought 5 under the same update
number. After a restore from the old leader's folder, that cursor was accepted, and the records' fills did not add up to
the position.

## Cause

The fork came at the end of the log, so entries past the known commit counted as kept.

## Fix

Under rules 4 the history branches off after the last block that is known to be committed, and the later entries run
again in it. Dropping them would lose acknowledged orders, since the saved commit index lags.
- A plain fork there shuts out the nonces of those very entries. So `Branch` moves the numbers, and `Amend`, after the
  entries, shuts out sessions.
- Branching at the commit index itself would run held takers early, in another order than clients were told.
No later entry can name an order of that stretch by its old id: a client learns an id only after its commit, and that
commit index is saved with the next entry.

## Test

`an_entry_that_the_cluster_had_replaced_runs_under_new_numbers`, in `crates/kestrel/tests/promises/backups/amends.rs`.
`a_backup_has_the_fill_that_was_acknowledged_just_before_its_replica_was_killed` asserted the old numbers, and now
asserts the same fill, request and time under either.

## Cost

A fill of a killed replica's very last block may get new numbers, so its client is told that its cursor is abandoned.
Under rules 1 to 3 the fork stays at the end.
