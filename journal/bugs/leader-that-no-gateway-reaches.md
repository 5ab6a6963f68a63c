# A leader that no gateway reached kept the lead

## Found by

An independent test of the log, consensus and disks.

## How it showed

With the links between the gateways and the leader's host cut, every order was refused for the 32 s watched, beside five
sound replicas.

## Cause

A leader made way only for its own lag or disk.

## Fix

A gateway's probes say whether it has given up on finding a leader, and a follower passes that on. A leader that no
gateway has used for a second hands over to that follower. Treating a replica that hears no gateway as unfit was
rejected: with no gateway running, nobody could be promoted or take over. Relaying forwards through followers would have
broken the rule that a prefix of a link's forwards is logged.

## Test

`a_leader_that_no_gateway_reaches_makes_way`. On processes, orders were taken 2 s after the cut.

## Cost

A message in version 4 of the links.
