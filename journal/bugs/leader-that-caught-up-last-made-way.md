# A leader made way for catching up a moment after its followers

## Found by

The simulator's `CrowdedHost`, once another change had reshuffled its seeds.

## How it showed

Five equally starved replicas were 7 s behind. When the starving ended, the lead moved.

## Cause

Lag counts in full, so one verdict is enough. At that one the followers were level, and the leader had 1.1 s left of its 7.

## Fix

What the leader has caught up since the last verdict is taken off its lag once more.

## Test

`a_leader_that_catches_up_a_moment_after_the_others_stays`.

## Cost

None.
