# Backups took their shared place on trust

## Found by

An independent test of the operator's tools.

## How it showed

With one flipped bit in a shared `--records-to`, every new backup exited 0 and none could be restored. Naming the replicas' cheaper store there hid the live history's files. Two backups at once failed on each other's draft.

## Cause

A name there counted as a copy, any place was rearranged for the backup's history, and all backups used one name for drafts.

## Fix

Each backup reads the files that it relies on, and replaces the damaged ones, as does a restore. A place that replicas have marked is refused. Drafts have a random number.

## Test

`a_backup_mends_what_has_rotted_in_its_place_and_refuses_one_that_replicas_use`.

## Cost

A backup reads all the records in its place, as `verify` does.
