# A leader that was elected again gave no head start

## Found by

A tester of this release, with real processes.

## How it showed

The last three replicas lost each other for 0.75 s, and a maker died meanwhile. The old leader won again, and logged a taker at once, which traded with the dead maker.

## Cause

A leader counted the time in which it claimed the lead as service. It claims that for 300 ms without a majority, and for 2 s beside stalled disks, so it measured outages too short.

## Fix

Every replica counts an outage from the last block that it saw commit. What waits in a head start is no longer reported as lag, which gateways would take for a queue.

## Test

`every_kind_of_outage_gives_a_head_start_and_a_change_of_leader_gives_none` and `the_wait_in_a_head_start_is_no_lag`.

## Cost

None. Our first version took steadily slow disks for one outage after another, so a leader now allows four of its usual commits.
