# `cluster wait` took not knowing for ready

## Found by

Independent tests of the operator's tools, and of the log and disks.

## How it showed

It said `ready` while a replica had yet to list its new bucket, while all five stores were away, and while two voters' syncs had hung for 20 s. The runbook's next step then stranded records, or stopped the venue.

## Cause

It looked for alarms and for the flag `level`, which is set once. Nothing looked at the log's writer, or at the lag.

## Fix

A replica lacks its records until its recorder has reported. The log's writer posts when its write began, and after a second the status waits for the disk. `wait` also refuses a lag of over a second,
and `records_away`. A slow sync does not change the replica's role, or it would flicker on a busy machine.

Records that no voter has had made every replica show as `rejoining`, the leader too, and failed pages that begin after them. Such a replica now shows its role and is still not ready.

## Test

`a_replica_whose_sync_hangs_waits_for_its_disk`, `a_replica_whose_store_is_away_is_not_ready_though_its_archive_has_everything` and `a_file_that_no_voter_has_costs_no_later_page_and_counts_again_once_it_is_back`.

## Cost

A rolling restart waits while the records' store is away. On a sound venue `wait` is quicker, since its pause for stale statuses now counts from its start.
