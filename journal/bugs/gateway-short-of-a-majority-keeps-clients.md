# A gateway that reached the leader but no majority kept its clients and failed their reads

## Found by

An independent test of the fix for reads from the past, which caused it.

## How it showed

A gateway that reached the leader and one follower stayed ready, and failed every read and logon. With the other gateway
cut from that site, nobody was served, and the lead did not move.

## Cause

Reads had come to need a majority, but readiness still went by the leader alone. The gateway's probes also told the
leader that it was of use.

## Fix

After 2 s without a majority a gateway counts as having no leader, in `Pong`, `/readyz` and its status. Its probes say
that it is cut off, which neither keeps the leader nor calls for another. A gateway that has a majority and no leader
does call for one.

## Test

`a_gateway_that_reaches_the_leader_but_no_majority_says_that_it_does_not_serve`.

## Cost

Such a gateway refuses orders too, which the last release took.
