# An unfit leader offered the lead only to a follower that could not take it

## Found by

An independent test of the log, consensus and disks.

## How it showed

A leader whose disk hung tried the same follower 39 times, and fell 40 s behind. No call settled meanwhile.

## Cause

It chose by lag in execution and then by id. That says nothing of a follower's syncs, and a failure was not remembered.

## Fix

Level followers take turns: the one that was asked longest ago is next.

## Test

`an_unfit_leader_offers_the_lead_to_another_if_the_first_cannot_take_it`.

## Cost

None.
