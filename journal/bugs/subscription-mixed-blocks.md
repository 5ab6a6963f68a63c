# A new subscription told of states that never were

## Found by

An independent check of clients' records under faults. A test of the connectors found the blank updates, and a later one the missing live
orders.

## How it showed

First updates had one block's price and another's size, or no `cloid`, side or price. First pages of fills were short with thousands older.
`historicalOrders` had none of the live orders of a maker who reuses ids.

## Cause

The cursor, the live orders and the endings were read at three blocks. Earlier events were replayed on later stories, and later rows cut
from a page that was only just full.

## Fix

The list of live orders sets the block. Endings are read up to it, further back if later ones crowd them out, and the stream's events count
only if a story does not have them yet. Pages of fills and transfers are filled up after the cut.

Asking the archive for each order as of the cursor fails for orders whose placing it has dropped, since only the state has their terms.

## Test

`test_a_socket_that_joins_a_busy_account_is_told_what_an_older_one_was`, and `an_event_is_news_only_if_the_listed_order_does_not_have_it`.

The check that found it took a large `origSz` less `sz` for a mix. That difference now counts the fills before a replace too, as clients expect, so the check has to
compare each update with the state of its step. Starting the count afresh at a native replace would have satisfied it, and lost: `origSz` less `sz` would again not be the `oid`'s fills.

## Cost

A second page for an account that is trading fast.
