# A busy socket left posts unanswered

## Found by

An independent test of the connectors.

## How it showed

Beside 750 subscriptions, 250 of 500 posted cancels got only an error without an id.

## Cause

Posts and subscriptions shared one limit, which was checked before the post's id was read. A malformed request lost its id too.

## Fix

Posts have places of their own, and the socket is not read while those are taken. Every post with an id is answered with it.

## Test

`test_every_post_is_answered_and_actions_run_in_the_order_sent`.

## Cost

None.
