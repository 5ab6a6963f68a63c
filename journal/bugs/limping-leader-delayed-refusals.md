# A limping leader kept gateways taking orders without a majority

## Found by

A test of 0.7.0 from outside.

## How it showed

Three followers were killed, and the leader ran for 20 ms in every 520. Refusals began after more than 2 s, where the promise is about one.

## Cause

A leader counts at most 60 ms of each of its own pauses as its followers' silence, so that a starved host blames nobody. It went by the same count when it told gateways that it led.

## Fix

It still steps down by that count. But it stops saying that it leads once the links of too many followers have closed, or it has not heard them for 600 ms of real time.

## Test

`a_leader_that_runs_20_ms_in_520_soon_says_that_it_has_no_majority`.

## Cost

After a pause of over 600 ms, a leader claims the lead one round trip later.
