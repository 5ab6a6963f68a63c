# Three damaged logs no longer mended each other once each had been started alone

## Found by

A reading of the fix for [three damaged logs](three-damaged-logs-stop-the-venue.md).

## How it showed

Three logs had a flipped bit each. Each replica was started alone and stopped, and then all five were started. They waited for an operator.

## Cause

What was intact behind the damage was kept in memory only. The first start cut the log and stored that it was lost, so the second had nothing to mend it with.

## Fix

The first start saves those entries as `log/remains`. The file must stop counting once the replica follows a leader or learns that it is old, or
mending could replace entries that it has acknowledged since. So it counts only while the log's last batch says so, by repeating its hard state.
The first batch after either event does not, and nothing is promised before that batch is durable.

Removing the file instead would have needed no mark, but an earlier release would run on beside it, and leave it for the next upgrade to believe.
Such a release passes over the repeated state, and writes none.

## Test

`damaged_logs_mend_each_other_though_each_was_started_alone_and_stopped`, and for the withdrawal `saved_remains_count_no_longer_once_their_replica_has_followed_a_leader`.

## Cost

A file of up to 64 MiB until the replica follows a leader. With less than four times its size free, it is not written.
