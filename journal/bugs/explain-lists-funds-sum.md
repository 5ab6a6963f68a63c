# `records explain` gave a takeover the fund's transfer of the whole block

## Found by

An independent test of the operator's tools.

## How it showed

Two accounts were taken over in one block. Each trade listed 4,950 for the fund, though the second cost it nothing.

## Cause

The fund gets one transfer a block, which follows its last fill.

## Fix

That transfer is not listed for the fund's account.

## Test

`a_trade_lists_only_the_transfers_that_it_caused`.

## Cost

None.
