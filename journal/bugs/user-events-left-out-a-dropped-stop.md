# `userEvents` did not tell of a dropped stop

## Found by

An independent test of the connectors.

## How it showed

A stop fired, found nothing to trade with, and was removed with no message.

## Cause

Every removal as `Unfilled` was left out, since an immediate order's sender has its answer.

## Fix

It is left out only if it follows the placing of that order without a trigger.

## Test

`test_a_stop_that_cannot_trade_is_told_and_an_immediate_order_is_not`.

## Cost

None.
