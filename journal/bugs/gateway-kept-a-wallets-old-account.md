# One gateway kept a wallet's old account

## Found by

An independent test of the changes for 0.4.0.

## How it showed

After a wallet had moved, one gateway showed its old account, and rejected its next order.

## Cause

The account in which an address last acted was kept until an action failed there, and served reads too.

## Fix

Reads look the address up. An action that never ran because its key is revoked goes to the new best claim.

## Test

`test_a_wallet_that_has_moved_has_its_new_account_on_every_gateway`.

## Cost

One query for each read by a caller who may read all accounts.
