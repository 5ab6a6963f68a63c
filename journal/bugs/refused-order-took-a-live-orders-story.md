# A refused order took over the story of its namesake

## Found by

An independent test of the connectors. A check of clients' records under faults met it in five runs of five.

## How it showed

A late copy of an order expired, or a requote met a halt. `openOrders` then showed the refused order's side and size for the live one, and a
filled `cloid` was `rejected` for good.

## Cause

Every `Declined` began a new story under its id and tag, unless its reason was `DuplicateClientId`. Most reasons are checked before that
one.

## Fix

A refusal is told under a name only if no accepted order has it. The archive's search passes over refusals and keeps the last as a fallback;
lists and sockets leave out those that name a real order. Two archives of different reach agree on the shorter one's answer.

Having the engine omit the event would not mend stored archives, nor a copy that arrives after its original has filled.

At first the refusals were dropped from a page that had been cut already, and the short rest passed for the whole past. An independent test
found that. Such a page is now a 206 (`test_a_history_that_refusals_have_thinned_says_that_it_is_short`). It also found that sockets knew only the
live orders' names, and so said `filled` and then `rejected` of one `cloid`.

## Test

`each_story_is_what_a_replay_gives`, whose orders are now refused while live too, and `test_a_refused_order_takes_the_name_of_no_other`.

## Cost

The status of a refused order searches the whole archive, as that of an unknown one does. A reused `cloid` whose new order is refused keeps
the old order's status.

**Two more of its kind,** found by an independent test under a random load. A held immediate order could share its tag with a later order of its block. It is told last, so a filled order read as `iocCancelRejected` by its `cloid`.
Under rules 7 its tag now bars it at the close, as its id does. And a refusal came back into `historicalOrders` once its namesake was modified, since the list compared their times. It no longer does.
The tests are `an_immediate_order_is_rejected_if_a_later_one_rests_under_its_tag` and `no_refusal_is_listed_under_an_accepted_orders_tag_whenever_that_was_stated`.
