# A replica that missed its removal raised the gateways' majority

## Found by

The simulator, as seed 7008589 at `24fbebe`.

## How it showed

A cluster of four had shrunk to one voter, which led and closed blocks. One of the removed had not heard of its removal,
and still ran. Both gateways said for good that no majority was reachable.

## Cause

Before a read or a logon, a gateway waits for a majority to say how far the log goes, and it took the largest majority that
any replica named. The removed one named that of its old membership, and nobody tells a removed replica anything. A real
gateway drops a replica that two others call removed, so there it takes a cluster with no second to say so.

The failure listed replicas that waited for unproven disks, which was a false lead: all of them had been removed.

## Fix

The majority is that of the replica whose log goes furthest, and replicas that name a larger one are left out, as if they
were not reached. Taking the smaller majority but counting them would let removed replicas vouch for the present.

## Test

`a_replica_that_missed_its_removal_does_not_raise_the_majority`.

## Cost

None.
