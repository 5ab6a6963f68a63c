# A rejected order seemed partly filled

**Found by** the checker of `tests/checker`, in 1 of 449 reads of `orderStatus`.

**How it showed.** A held order for 3 shrank to 1, and its turn rejected it. `orderStatus` gave `sz` 1 and `origSz` 3, which clients read as a fill of 2.

**Cause.** The archive told a refused order's story from its placing and its end alone. Under rules 7 a [shrink](../fences.md#a-shrink-keeps-its-id) can lie between the two.

**Fix.** A refused order never traded, so its stated size is that of its end.

**Test.** `a_held_order_that_shrinks_and_is_rejected_at_its_turn_has_traded_nothing`.
