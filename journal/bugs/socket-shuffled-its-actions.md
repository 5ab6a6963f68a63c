# A socket's actions ran in any order

## Found by

An independent test of the connectors.

## How it showed

86 of 100 cancels overtook their orders, and 255 of 900 rising nonces were refused as too low.

## Cause

Each post was a task of its own. Reading the rules for held takers showed a second cause: each nonce is a session, so a cancel passed its
own wallet's held order.

## Fix

Actions are checked side by side, and then submitted in turn. Checking them in turn too would make each wait for the look-ups of all before
it. For holding, all of an address's sessions count as one.

## Test

`test_every_post_is_answered_and_actions_run_in_the_order_sent`, and `what_an_address_sends_after_a_held_taker_stays_behind_it`.

## Cost

A wallet's quotes wait for the close behind its own taker, as a native session's do.
