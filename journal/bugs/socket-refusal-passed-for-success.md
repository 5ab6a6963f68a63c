# ccxt took a socket's refusal for success

## Found by

An independent test of the connectors.

## How it showed

With no majority, `cancel_order_ws` returned normally, and the bid still rested.

## Cause

A failed post's payload was text. ccxt looks for errors only inside an object.

## Fix

The payload is an object of type `error`. ccxt raises `ExchangeError` for that, which bots take for a rejection, and has no text that maps
to an unknown outcome. But a message on the channel `error` does, so one goes before the answer to a post in doubt.

## Test

`test_ccxt_raises_for_a_posted_action_that_is_refused_or_in_doubt`.

## Cost

The payload's form changes. A doubt also fails ccxt's other waiting calls on that socket, posts as in doubt.
