# A leader that got no orders counted as reached

## Found by

A test of 0.7.0 from outside.

## How it showed

The gateways' path to the leader lost large packets. They refused every order for as long as that lasted, although they reached the other four voters.

## Cause

A gateway has a second, idle link for queries. Its small probes still arrived, and each told the leader that a gateway reached it.

## Fix

Only what travels on the link for requests counts: forwards, and the gateway's reports of its distances.

## Test

`only_a_link_that_carries_requests_shows_that_the_leader_is_reached`.

## Cost

None.
