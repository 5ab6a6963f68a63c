# A cheaper store that was the replica's own folder deleted the records

## Found by

An independent test of the operator's tools.

## How it showed

One folder was mounted at two paths, and the second was `--cold-records`. Each file was read back from itself and then removed, on every replica.

## Cause

The two places were compared by their paths.

## Fix

A store that has a replica's `_owner` file takes no files, and raises `cold_records_away`.

## Test

`no_file_moves_to_its_own_folder`.

## Cost

A cheaper store that was seeded with a copy needs that file deleted.
