# The first reads of a large account held up other accounts'

## Found by

A trial with 100 reads of 20,000 live orders, just after a gateway's start.

## How it showed

Another account waited 0.9 to 3.8 s, and once got 503.

## Cause

A page of live orders counted as small until one had come back. Any small account that shared the queue set it back to that.

## Fix

A page counts as full, unless one of the same account was shorter within 2 s. A read that has waited gives back the places that it turns out not to need.

## Test

`only_an_account_that_is_known_to_have_few_live_orders_has_many_pages_under_way`.
