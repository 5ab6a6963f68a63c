# `userEvents` gave old fills as news

## Found by

An independent test of the connectors.

## How it showed

A gateway that had been paused sent a fill from 3 s before the subscription.

## Cause

It took its own last block for the moment of subscribing.

## Fix

That moment is the time of a block read afterwards, less the time waited. Starting at that block would miss the fill of an order that is
sent straight after subscribing.

## Test

`test_a_gateway_that_is_behind_gives_no_old_fill_as_news`.

## Cost

None.
