# A leader on a capped or distant link kept the lead

## Found by

A test of 0.7.0 from outside.

## How it showed

With its links to its peers capped at 60 kB a second, orders waited seconds and most were refused. With 200 ms more to the gateways, every order waited that much longer. 0.6.0 moved the lead in both cases.

## Cause

It was judged by probes that no longer queue behind the log, and was taken to be no further from a gateway than by way of a follower.

## Fix

It is judged by what requests and entries meet on their own links. See [the design](../judging-a-leader-end-to-end.md).

## Test

`a_leader_makes_way_if_requests_keep_queueing_on_either_of_its_links_unless_all_are_starved` and its neighbours. Every seed of the simulator now ends beside half-broken hosts, in `ordeal.rs`.

## Cost

Congestion on all links now causes two hand-overs. Link version 8 has two new messages between replicas, and gateways report to every replica twice a second.
