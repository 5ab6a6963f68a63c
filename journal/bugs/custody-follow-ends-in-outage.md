# `records custody --follow` ended in an outage

## Found by

An independent test of the native clients.

## How it showed

With no majority for 15 s it exited 1, where `events --follow` waits.

## Cause

It asked again after `Busy` and `Unavailable`. Without a majority no key can log on, which is `Unreachable`.

## Fix

It waits for that too, and says so once for each outage.

## Test

`a_follower_of_the_custody_feed_waits_through_an_outage`.

## Cost

None.
