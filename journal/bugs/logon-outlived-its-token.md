# A socket's logon outlived its token

## Found by

A trial of one logon, with a gateway that was paused while the token was revoked through another.

## How it showed

An order that a stranger had signed ran in 3 of 4 tries, up to 0.7 s after the revocation was confirmed.

## Cause

Only the gateway watched the token, and it trusted what it knew for a second.

## Fix

An unverified action [names its token](../one-logon-for-a-socket.md), and the engine runs it only while that is live. The rule about the gateway's lag is gone.

## Test

`an_action_under_a_revoked_token_neither_runs_nor_spends_its_nonce`, and `test_a_gateway_that_is_behind_runs_nothing_after_the_tokens_end`.

## Cost

Each such action has one more cancel of no order. A batch of 999 items has no room for that, and is verified. One logon needs rules 7.
