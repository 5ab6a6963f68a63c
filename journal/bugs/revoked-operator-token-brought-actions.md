# A revoked token of the operator brought actions into any account

## Found by

An independent test of the changes for 0.4.0.

## How it showed

An order that a wallet had signed for another venue ran, when posted with that token.

## Cause

`/exchange` takes a revoked token so that its bot can cancel, and account 0's token stands for every account.

## Fix

Account 0's token counts only while it is live.

## Test

`test_a_revoked_token_of_the_operator_brings_no_action`.

## Cost

None.
