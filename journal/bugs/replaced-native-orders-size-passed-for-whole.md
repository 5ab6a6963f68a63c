# A replaced native order's size lacked old fills, with 200

**Found by** reading the code. A test on processes then showed it.

**How it showed.** A native bid of 10 traded 4 and was replaced. Once the archive had dropped its placing, HTTP gave `origSz` 6 as a whole answer.

**Cause.** A replace gives an order a new place, and a native id can recur. The records have only fills, so nothing tells a replace from a cancel and a new order. [The count](old-orders-size-was-guessed.md) began at the replace, and did not say so.

**Fix.** The gateway also looks at the 5,000 fills before the order took its place. The answer is whole if the last with that id cannot be this order's, or if the records end without one. Otherwise it is a 206, as is
any answer in which the archive may have begun a size at a replace.

**Still open.** The size is then too small, and clients ignore the status. Counting such fills would be wrong without bound for a maker who reuses ids. The state would have to mark an order's first fill, which changes the plain path, the
model, the form of a fill and the records' columns. That was only reasoned. `tests/known/replaced_native_order_loses_old_fills.py` shows it.

**Test.** `test_an_old_native_orders_size_is_whole_or_says_that_it_is_not`. `an_old_orders_first_size_has_its_fills_from_after_a_step_back` cancels a partly filled order and uses its id again,
which leaves the same records as a replace. It now expects the same sizes with 206.

**Cost.** Up to two more pages of fills when such an order is first read. A list with an old order and a newer native one is a 206, although it may be whole.
