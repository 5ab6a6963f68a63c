# An observer stopped when the voters began a new history

## Found by

An independent test of the log, consensus and disks.

## How it showed

After `--trust-disk` or a restore, an observer that had stayed up exited, and would not start on its folder.

## Cause

It was treated as a voter, whose folder only the operator may empty.

## Fix

It moves its data into `abandoned-H` within its folder, and starts afresh. It has no vote to forget. Deleting the data lost, since it may be the only copy of the lost
blocks. A folder beside its own would fail on a volume of its own.

## Test

`an_observer_that_stayed_up_moves_its_data_aside_and_joins_the_new_history`, in `crates/kestrel/tests/promises/backups/replicas.rs`, which asserted the stop before.

## Cost

The old data takes room until the operator deletes it.
