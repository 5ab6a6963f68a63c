# A gateway that was behind denied an action that had run

## Found by

Reading the code. A test then showed it.

## How it showed

An action whose nonce was almost a day ahead ran through one gateway. Another, which had been paused, answered its resend with `err`.

## Cause

It judged the nonce by its own last block.

## Fix

It reads the venue's present time before it refuses a nonce as too far ahead.

## Test

`test_a_gateway_that_is_behind_does_not_deny_an_action_that_ran`.

## Cost

One query for such a nonce.
