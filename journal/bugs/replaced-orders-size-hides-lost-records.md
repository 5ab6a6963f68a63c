# A replaced order's short size passed for whole after records were lost

It came with the fix for [a replaced order's old fills](replaced-native-orders-size-passed-for-whole.md).

**Found by** an independent test of that change.

**How it showed.** A native bid of 10 traded 4, and the archives aged out. All records were deleted, and the venue started with `--records-lost-before`. The bid was replaced with 6. `openOrders` gave an `origSz` of 6 with status 200.

**Cause.** The count goes back to an order's first place, but the time from which the records are whole was held against its last replace. Reading on showed two more of the kind. That
check was left out if the count had met an older fill, so a gap between the two went unseen. And `orderStatus` gave 200 for an order that had ended and had one of the venue's ids, however its count had gone.

**Fix.** A size is whole only if every page that was counted is whole from before the order's first place. The state gives the time of the last block that gave out an id before that place, since its own can be late.
One verdict now decides the status of both live and ended orders.

**Test.** `an_orders_size_says_that_it_may_lack_fills_that_were_given_up`.

**Cost.** One more small query for a read with an old order that was modified. Where records were ever lost, or the venue is older than they are, three kinds of old order get a 206 that they may not need: one from
before rules 4, one of the first after the gap, and one that was modified and has ended.
