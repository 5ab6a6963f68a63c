# A change of leader let a whole flood in

## Found by

A test of 0.7.0 from outside.

## How it showed

Five of eight changes of leader in a flood admitted up to 5 million operations a second. Orders then waited 21 s, and cancels 17.

## Cause

Gateways give a new leader four windows for 5 s, unless the last one was overloaded. They judged that by a lag of 250 ms, but their own refusals hold the lag at 100 to 350 ms.

## Fix

A gateway that was refusing when it last heard the old leader gives no extra room. With that change, none of four changes of leader on the same machines let the flood in.
A gateway that has itself been paused gets the same room for its backlog, and now on the same condition.

## Test

`a_leader_that_makes_way_under_overload_does_not_widen_the_window`, now also with short lags, and `a_gateway_that_pauses_under_overload_does_not_widen_the_window`.

## Cost

None.
