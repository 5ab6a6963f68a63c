# The last release refused a folder that was restored in order to go back to it

## Found by

An independent test of the operator's tools.

## How it showed

After an activation, a backup from before it was restored, and 0.3.0 started on the folders. It stopped at `identity.json`, and the runbook's advice for that was to start empty.

## Cause

A folder with amends to make keeps them in its identity until its history begins, since the founders must first add theirs up. 0.3.0 cannot do that, and rightly refuses. Nothing said what to do.

## Fix

`restore` and the manual give the step: run the new build until the venue serves, and then go back. A folder that 0.3.0 could begin would bring revoked keys back.

## Test

`under_rules_3_they_are_taken_away_by_requests_that_its_release_can_read`.

## Cost

One more restart of each replica.
