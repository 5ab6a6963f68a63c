# A replica whose replies were wrong raised no alarm

## Found by

A trial of the documents' limits.

## How it showed

A replica answered queries wrongly for 30 s. Clients got right answers, and the status showed no trouble.

## Cause

A gateway passed over both replicas that differed for a second, and never worked out which was wrong.

## Fix

It asks others next, for a later block, so the wrong one is seldom outvoted directly. But if what they agree on is what one of the two said, the other was wrong. The gateway adds the alarm to that replica's status.
Our first version noticed only logons: other reads go through a second uplink, which has no status.

## Test

`a_replica_whose_replies_alone_are_wrong_is_named_in_the_status`.

## Cost

None. Replies from the archive, those that change at every block, and those of another build are not judged.
