# Trusting disks hung if the decider was restarted just after it had decided

## Found by

An independent test of the fix for copied folders.

## How it showed

The replica with the best log was killed after it had begun the new history and before it listened again. It came back with the same line. The others waited for it for ever, and it waited for a majority. So did `kestrel up` on a copy.

## Cause

With the flag, it drew a new ticket and forgot whose tickets it had named. The others were of an earlier history than it now was, and so did not count.

## Fix

It keeps the founders' tickets, together with the history that they began. If a peer still waits with one of them, it starts as if it had no flag, and so tells that peer. `kestrel up` gives the flag until there has been a leader.

Counting the others towards a second history would also count folders that an earlier restore had abandoned.

If the others have rebooted too, their tickets are void. The status then says to start them empty, which loses nothing, since the decider has the best log.

## Test

`a_decider_that_is_restarted_before_anybody_has_heard_its_decision_tells_them_then`.

## Cost

A field in `tickets.json`, which 0.3.0 passes over.
