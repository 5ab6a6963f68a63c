# A revoked wallet wrote into its former account's orders

## Found by

An independent test of the connectors.

## How it showed

Three refused batches filled `historicalOrders` with the sender's rows, and made the owner's filled `cloid` read `rejected`.

## Cause

A revoked address may still resend. Its new nonces opened sessions too, and each order was echoed as `Declined`.

## Fix

Under rules 4 a new nonce of a revoked address is `NotRun`, with no updates to search, and the gateway asks whether the key is revoked to
word the refusal. Under any rules, an order that was refused as `NotPermitted` has no story. Refusing at the gateway would lose the first
answers of resends.

## Test

`a_revoked_address_adds_nothing_to_its_accounts_stream`.

## Cost

One more query for a nonce that never ran.
