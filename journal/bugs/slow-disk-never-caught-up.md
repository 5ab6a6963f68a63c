# A restarted replica on a slow disk never caught up

## Found by

A test of 0.7.0 from outside.

## How it showed

A follower whose syncs took 400 ms stayed level while it ran. After a restart it took its peers' changes, at about three syncs a boundary, and lost ground for good.

## Cause

It asked whether it was losing ground only while it waited for its archive. As long as the archive had the blocks, it asked for one run after another.

## Fix

It asks before every run that its log could replace. The executor is told the verdict, so that it does not try the same again at its first seal.

## Test

`changes_that_come_slower_than_they_are_made_are_not_taken_for_ever` and `changes_that_lost_ground_before_the_first_seal_are_not_taken_again`.

## Cost

None.
