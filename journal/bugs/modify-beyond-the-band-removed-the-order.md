# A modify beyond the band removed its order, and said `ok`

## Found by

An independent test of the connectors.

## How it showed

With no asks, a bid at 99 was modified to 990. The answer was `ok`, and the bid was gone.

## Cause

A modify checked only for crossing. Entry then replaced the order and removed it as `PriceBand`, and a single `modify` did not look at its
consequences.

## Fix

Rules 4 reject it as `PriceOutOfRange`, unless the order keeps its place or waits for a trigger. Where an order is still removed, as under
earlier rules, the answer has a status that says so. `err` would claim that nothing happened.

## Test

`a_modify_beyond_the_band_leaves_the_order`.

## Cost

None.
