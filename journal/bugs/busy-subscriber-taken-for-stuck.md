# A client that kept subscribing was dropped as stuck

## Found by

An independent test of the native clients.

## How it showed

A connection that subscribed to another book every 10 ms got `Bye: Stuck` after 18 s, though no snapshot took over 0.11
s.

## Cause

The watchdog compares the sum of a connection's lagging cursors at two moments, and every stream that was starting
counted as 0.

## Fix

A starting stream counts as the number of its subscription, which is never used twice.

## Test

`a_client_that_keeps_subscribing_is_not_taken_for_stuck`.

## Cost

None.
