# A slash in a market's name hid its orders from ccxt

## Found by

An independent test of the connectors.

## How it showed

ccxt traded in `EUR/USD`, and then found no order, fill or position there.

## Cause

To ccxt a coin with `/` or `@` is a spot pair, and to the Python SDK one with `:` is of another dex.

## Fix

The HTTP API writes `-` for those. A market whose coin would be an earlier one's gets its number too. Refusing such listings would not help
the markets that exist.

ccxt also reads `XBT` as `BTC`, and sent orders for one to the other. Such coins count as the same.

## Test

`test_ccxt_finds_its_orders_in_markets_whose_names_mean_other_things_to_it`.

## Cost

Such markets have another name in HTTP answers.
