# An `oid` in quotes passed for a `cloid`

## Found by

An independent test of the connectors.

## How it showed

`orderStatus` gave `unknownOid`, and a cancel said that the order was gone, while it rested.

## Cause

A `cloid` needed no `0x` and was padded with zeros, so every decimal number was one.

## Fix

A `cloid` begins with `0x` or has all 32 digits. Decimal text is an `oid`, except in the field `cloid`.

## Test

`test_an_id_in_quotes_is_no_cloid`.

## Cost

A short `cloid` without `0x` gets 422.
