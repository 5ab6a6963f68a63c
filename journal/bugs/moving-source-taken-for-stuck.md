# A source whose price moved within one tick was taken for stuck

## Found by

An independent test of the connectors.

## How it showed

A source without times gave another price in every answer, and its market went stale after `--quiet-max`.

## Cause

The time that a price had stood still was reset only when the rounded price changed.

## Fix

It is reset when the price as given changes.

## Test

`a_price_that_moves_within_one_tick_is_not_taken_for_stuck`.

## Cost

None.
