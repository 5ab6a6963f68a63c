# A body from a fast clock ran again after a restore, if it had moved no money

## Found by

A trial of the documents' limits.

## How it showed

A body whose nonce lay an hour ahead ran after the backup. After a restore it was refused while it lay ahead, but ran if it was first sent again when its time had come.

## Cause

A restore learns of sessions from the records, and those had only requests that traded or moved money.

## Fix

Under rules 4 a key's session that lies over 10 s ahead tells the venue's account a `Memo`, once for each 10 s of ids. A restore raises the key's floor to it.
Refusing such nonces altogether would break Hyperliquid's window of a day.

## Test

`a_body_from_a_fast_clock_that_moved_no_money_is_in_the_records`, in `crates/kestrel/tests/promises/backups/rights.rs`.

## Cost

A record every 10 s for each busy key with a fast clock. After a restore such a wallet waits until that time, even if its clock has been set. A body of which
no record and no folder survives cannot be told from a new one.
