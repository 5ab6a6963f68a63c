# `aggregateByTime` joined two orders

**Found by** an independent reading of the code, and then shown on a cluster.

**How it showed.** Two native orders with one id traded in one block. They made one row, with the first one's `cloid`.

**Cause.** Fills were grouped by the client's id, which can recur.

**Fix.** They are grouped by the order's number too. Fills from before rules 4 have none, and join only if each takes up the size that the last left. Two orders from then whose sizes happen to fit so are still one row: nothing in those fills tells them apart.

**Tests.** `combined_fills_keep_apart_the_orders_that_share_an_id_and_a_block`, `fills_from_before_rules_4_are_combined_only_if_their_sizes_fit_one_order`.

**Cost.** An order that takes a new place between two fills of one block can have two rows.
