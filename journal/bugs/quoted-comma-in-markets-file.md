# A quoted comma in the markets file priced a market from another asset

## Found by

An independent test of the connectors.

## How it showed

With the row `WBTC,"wrapped, bridged",BTC,WBTC`, the feeder gave WBTC the price of BTC, and exited 0.

## Cause

Cells were split inside quotes, and picked by position without being counted.

## Fix

Separators within quotes no longer split, and a row with more cells than there are headings is refused.

## Test

`a_markets_file_is_read_by_its_headings_with_any_line_ends`.

## Cost

None.
