# Subscribing again gave a false gap

## Found by

Reading the client's session. A test then showed it.

## How it showed

An `unsubscribe` and a `subscribe` of one stream ended the session with `Gap`.

## Cause

What was under way of the first subscription passed for the second's.

## Fix

An `unsubscribe` is followed by a ping, and the stream is ignored until its answer. Counting confirmations fails, since a subscription that
is given up early gets none.

## Test

`what_was_under_way_of_an_earlier_subscription_is_no_gap`.

## Cost

One ping.
