# A stranger's account was shown for a customer's address

## Found by

An independent test of the changes for 0.4.0.

## How it showed

The stranger added the address as a key, and the reader as a viewer. `clearinghouseState` of that address gave the stranger's money.

## Cause

The best claim was picked among the accounts that the reader may see, unproven ones too.

## Fix

Only proven claims count there. Letting an unproven one count while it has no rival would tell who is a customer. Two tests expected the old
answer, and now expect 403.

## Test

`a_strangers_claim_to_an_address_neither_locks_it_out_nor_shows_its_account`.

## Cost

Until a wallet has signed once, viewers must use its account's own address.
