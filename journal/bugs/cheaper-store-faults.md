# A cheaper store's faults spread to the records

## Found by

An independent test of the operator's tools.

## How it showed

A folder that was unmounted for 8 s was never read again, and the alarm advised giving its records up. A bucket that hung held recording to one file a minute. And once the replica's own volume was full,
a mended store freed none of it. `--create` also founded a second venue beside records that only that store had.

## Cause

A missing file counted as lost whatever the state of its store, and nothing looked for it again. Moving was a step of the recorder, after the write that failed.

## Fix

The store's marker is checked before each step and before a file is forgotten, and the own folder remembers that it has such a store, for a start while that is unmounted. A file that no replica has is looked for
again every second, which also covers a bucket's brief 404. Moving has a thread of its own. Backing off on the recorder's thread would still have stalled it for a minute at a time.

## Test

`a_cheaper_store_that_is_not_mounted_is_away_and_loses_nothing` and `a_file_that_no_voter_has_costs_no_later_page_and_counts_again_once_it_is_back`. The hang and the full volume were tried only on processes.

## Cost

A thread, and a small read a second.
