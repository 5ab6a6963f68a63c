# A restore drill stopped live voters

## Found by

An independent test of the operator's tools.

## How it showed

A backup was restored on other addresses, under a cluster file that listed only the drill's replicas. Two live voters,
which had replaced founders, stopped within seconds and marked their folders as abandoned.

## Cause

`add-observer` puts a member's address in the log, and so in every backup. A replica dialled the logged addresses of
members that its file lacked, and one restored peer is enough to condemn a folder.

## Fix

A replica of a restored history dials only its cluster file's replicas, and those that have called it. A member that is
added later calls first, so it needs no logged address. Telling addresses from before and after the restore apart would
have needed a new format for the members.

## Test

`a_restored_venue_calls_nobody_that_only_its_log_names`, in `crates/kestrel/tests/promises/backups/replicas.rs`.

## Cost

After a restore, two members whose files both lack the other do not link.
