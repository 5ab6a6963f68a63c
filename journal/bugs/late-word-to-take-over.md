# A successor that had frozen deposed the leader when it thawed

## Found by

A test of 0.7.0 from outside.

## How it showed

A follower froze as it was handed the lead. The hand-over was given up, and the leader went on. Seconds later the follower thawed, and caused an election that it could not win.

## Cause

The word to take over had waited in its socket, and was obeyed however old it was. Such a candidate skips the pre-vote.

## Fix

That word shares a link with heartbeats. So a follower ignores it if it comes in or right after a gap of 300 ms in those. That covers a partition as well as a pause.

The case still began a term then, because the operator's command had 5 s and tried again after the thaw. It now fails once its successor has been unfit for 2 s after a try.

## Test

`a_successor_that_froze_before_it_heard_deposes_nobody_when_it_thaws`, and `a_successor_that_fails_for_seconds_during_a_try_does_not_get_the_lead_at_its_return`.

## Cost

A hand-over within 150 ms of such a gap needs a second try.
