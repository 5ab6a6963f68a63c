# A restore drill took over the live venue's bucket

## Found by

An independent test of the operator's tools.

## How it showed

A drill on other addresses was given the live `--records`, the only place with its backup's records. The two venues hid each other's files by turns. In three runs of five the live custody feed stayed down after the drill,
and the alarms advised giving real records up. A later real restore took the drill's halts for the venue's.

## Cause

Any history with a running majority could make a store show itself. A drill has one.

## Fix

A store names the addresses of the replicas that use it, in `_hosts`. A replica of another history whose cluster file has none of them leaves the store alone, and says why. The operator deletes the file in a copy, or after a real move.

Waiting until the store had been still for a while would need no operator. But it would delay every real restore, and a live venue's outage would look the same.

## Test

`a_history_on_other_addresses_takes_a_store_over_only_on_the_operators_word`.

## Cost

After a real restore on none of the old addresses, one file must be deleted in each store that outlived them. Until then the venue trades, with `records_away`. A store that only 0.3.0 has used, and a drill that has a live address in its file, are not covered.
