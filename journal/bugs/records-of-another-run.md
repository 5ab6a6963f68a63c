# A file's name counted as proof of its records

## Found by

An independent test of the operator's tools.

## How it showed

An operator upgraded, traded, went back to copies of the data folders, and upgraded again later. The records then held the abandoned fill and not the real one, which the
archive was free to drop. A cluster that was founded again showed its trial run's deposits in the custody feed.

## Cause

A name has only the history and the blocks, and both ways use block numbers again in history 0. Any file of the right name counted as stored.

## Fix

A listed file that the archive can check does not count until it has been. The footer already has the latest time of its blocks, and no two runs close the same block in the same
millisecond. If that differs the rows decide, since time can step back. One match vouches for all earlier files, so a start reads one footer, and the rest are checked in the background.
A file that differs is set aside with an alarm, along with the later files of its run. A cheaper store's and a backup's copies are compared in the same way.

The simulator found a circle in our first version: a file waited for its blocks to be confirmed, and those, which peers had aged out, waited for the file.
Blocks in doubt now count as unable to check it.

Founding beside old records was already ignored, but the replicas then waited for ever. They now stop with the cause, once all are known to be empty.

A digest in the footer would not cover the files that 0.3.0 wrote. Remembering in the data folder which files were checked would trust a store that had been swapped.

## Test

`crates/records/tests/records/runs.rs` and `empty_data_folders_found_no_venue_beside_its_records`.

## Cost

One footer and one block for each file that the archive still has, once for each start. Files older than the archive cannot be checked, and count as before.
