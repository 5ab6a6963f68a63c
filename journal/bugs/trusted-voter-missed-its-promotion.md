# A voter that missed its promotion ignores `--trust-disk`

## Found by

An independent test of the fixes to restores and to `--trust-disk`.

## How it showed

An observer died just before it was promoted. All were then started with the flag, and the others waited for it "to start with --trust-disk too".

## Cause

Since [observers decide nothing](trusted-observer-stopped-the-venue.md), a replica drops the flag if its own members do not list it as a voter. The others go by the decider's members.

## Fix

Every replica with the flag waits with the others, and tells them who the voters are in its log. Only one that is a voter there can decide. Any other joins if the decider's log
lists it as a voter and has all that it knows to be committed, so that its checkpoint cannot lie past the fork. Otherwise it waits for a leader, and then gives its history up.

Having the decider pass over such a replica would be simpler, but a majority may need it.

## Test

`a_voter_that_missed_its_promotion_helps_to_begin_the_history`, in which it does.

## Cost

An observer with the flag serves nothing until there is a leader.
