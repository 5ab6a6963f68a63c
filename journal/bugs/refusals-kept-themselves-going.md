# On slow disks, one refusal led to refusals for good

## Found by

A tester of this release, with real processes.

## How it showed

With three followers' syncs at 450 ms, 40% of a steady 16,000 operations a second were refused, and waits were no shorter for it. 0.7.0 did the same from 20,000 a second.

## Cause

After a refusal the window is half a second's work, and each refusal renews that. But every answer took 0.9 s without any queue, so that window could never carry the load.

## Fix

The window narrows only in a flood, or while the leader tells of a lag.

## Test

`refusals_do_not_keep_themselves_going_while_answers_are_slow_without_a_queue`.

## Cost

A queue that the leader does not see, in an overload of under 1.5 times, can hold a second's work and not half.
