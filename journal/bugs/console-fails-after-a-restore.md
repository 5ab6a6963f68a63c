# After a restore the console could not show a market

## Found by

An independent test of the connectors.

## How it showed

From a market's first trade after a restore until its sixteenth, its view gave 503, `the cursor is of an abandoned
history`.

## Cause

The console subtracted 16 from the stream's end, which lands among abandoned numbers.

## Fix

It asks `CursorBefore`, and reads on across the jump. If the oldest of those trades has left the archive it asks for
half as many, where it showed none.

## Test

`the_console_shows_a_markets_trades_from_before_and_after_a_restore`, in
`crates/kestrel/tests/promises/backups/amends.rs`.

## Cost

One more query for a market with under 16 trades.
