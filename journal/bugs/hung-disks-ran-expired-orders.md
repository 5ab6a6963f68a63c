# Orders that were sent while a majority's disks hung ran past their expiry

## Found by

An independent test of the core under disk faults.

## How it showed

Two followers were down, and a third's syncs hung for 10 s. Orders that expired in 500 ms were sent 0.4 to 0.6 s into that, and traded 9 s late.

## Cause

A leader [logged no request without a majority](expired-order-runs-after-outage.md), but judged that by heartbeats, which a follower with a hung disk answers.
So it logged requests, and closes with the old time, up to the next boundary.

## Fix

It also logs none while nothing has committed for 150 ms. They wait, and the overdue close goes before them. The first entry that hangs may be
a close, up to 100 ms after the disks did, so the window that no rule can close is 250 ms here.

## Test

`a_request_that_comes_while_no_majority_stores_gets_a_time_from_after_that`.

## Cost

Where a majority's syncs take over 150 ms, some orders wait for one more.
