# `historicalOrders` dropped a live order, and listed its id as cancelled

**Found by** an independent check of clients' records, three times of three.

**How it showed.** An id was placed, cancelled and placed again. Two replicas' archives had dropped all that, and they paused during a read. The list had only the cancelled order, with status 200. `orderUpdates` starts from the same list.

**Cause.** The list is two queries. A live order was dropped if an ending was later than its last change, which a short archive does not know, so any ending from a longer archive was.

**Fix.** Only an ending after the block of the page on which the order was read drops it.

**Test.** `only_an_ending_after_its_page_takes_a_live_order_off_the_list`.

**Cost.** A table of ids and blocks while a list is made.
