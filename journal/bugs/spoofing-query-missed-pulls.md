# The query for spoofing missed pulls by a kill switch or by a smaller size

**Found by** a test of 0.7.0 from outside.

**How it showed.** Three accounts each bid 100 lots, sold 2, and pulled the bid: by a cancel, by their kill switch, and by making it 1 lot. Only the first was listed.

**Cause.** The query had a list of the reasons that count, and looked only at an order's end.

**Fix.** Every fall in an order's size that is no fill is a pull, unless its reason is on a list of the venue's own. Lots count from when they were added, so that an old order of 1 lot hides nothing that is added to it.

**Test.** `test_lots_are_pulled_by_making_an_order_smaller`, `test_an_order_is_pulled_by_whatever_its_account_controls`.
