# An old order's first size was guessed, with 200

## Found by

An independent test of the changes for 0.4.0.

## How it showed

A partly filled order looked untouched while the records' store hung, or if an older order of its account had used up the search.

## Cause

All orders shared four pages from the oldest on, and one that was not reached counted as never filled.

## Fix

Each order's search keeps its progress from one read to the next. Until all are done the answer is a 206. A null size would make clients
refuse the list.

That search went by time, so it missed a fill just after a step back. It also left out fills from before a modify, once the archive had dropped them. So the
state now names a block before each order, and the gateway adds up the order's fills in the records, backwards by block. A fill is an order's by its place in the
queue, or by its id alone if the venue gave that out. Such an id also tells at which update to stop. Searching from the account's first fill after every step back lost: it
has no bound. A native id can recur, and nothing kept tells a replace from a new order of that id, so there the count begins at the last replace that has aged out.

An independent test then found that a hashed id of rules 3, or a native one, can pass for the venue's, and stopped the search at once. An id now stops it only if the update that it names has come.
`test_an_old_native_orders_size_is_whole_or_says_that_it_is_not` has such an id.

## Test

`an_old_orders_first_size_has_its_fills_from_after_a_step_back`, `test_an_old_orders_size_has_its_fills_from_before_a_modify`, and for the outage
`test_a_bot_hears_of_its_fills_while_the_records_are_away`. The used-up search has no test here:
the script that showed it passes, but a test of the same steps did not fail without the fix, for a reason that was not found.

## Cost

Up to nine pages a read, until the counts are done, and then a short one whenever an old order has changed. A block number in each row that dates orders.
