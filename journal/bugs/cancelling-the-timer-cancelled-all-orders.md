# ccxt's way to cancel the timer cancelled all orders

## Found by

An independent test of the changes for 0.4.0.

## How it showed

`cancel_all_orders_after(0)` got `ok`, and the next close removed every order.

## Cause

ccxt sends its nonce plus the timeout as the time, and the present is always after the last close.

## Fix

A time that equals the nonce disarms the switch. A refusal would leave it armed.

## Test

`test_ccxt_cancels_its_timer_and_not_its_orders`.

## Cost

None.
