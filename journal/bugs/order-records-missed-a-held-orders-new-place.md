# The order records missed a held order's new place in the book

**Found by** a test of 0.7.0 from outside.

**How it showed.** A held bid rested at its turn, behind a later bid at the same price. The order records showed it ahead, so a fill of the later bid looked like a breach of priority.

**Cause.** The turn carries the order's new id, and the table of rows ended in a wildcard that passed over it.

**Fix.** Such a turn has a row of the kind `requeued`. The table has no wildcard.

**Test.** `a_held_order_that_takes_a_new_place_at_its_turn_has_one_row_for_that`.
