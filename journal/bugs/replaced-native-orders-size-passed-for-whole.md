# A replaced native order's size lacked old fills, with 200

**Found by** reading the code. A test on processes then showed it.

**How it showed.** A native bid of 10 traded 4 and was replaced. Once the archive had dropped its placing, HTTP gave `origSz` 6 as a whole answer.

**Cause.** A replace gives an order a new place, and a native id can recur. The records have only fills, so nothing tells a replace from a cancel and a new order. [The count](old-orders-size-was-guessed.md) began at the replace, and did not say so.

**Fix.** Under rules 4 an order keeps its first place through every replace. The gateway counts the fills with its id from that place on, so the size is whole, and a namesake's fills never count.
For an order that may be older than those rules, it also looks at the 5,000 fills before that. The answer is a 206 unless the last with that id cannot be this order's.

- Counting all fills with the id would be wrong without bound for a maker who reuses ids.
- Marking an order's first fill would change the form of a fill, the records' columns and the model. Keeping the first place changes only the order's own record.

**Still open.** The state forgets an order that has ended. If one that was replaced is still in the archive, and its early fills are not, its size lacks them, with 206, as
`tests/known/ended_native_order_lacks_old_fills.py` shows.

No read can mend that. In one run a bid of 10 trades 4 and is replaced with 6. In another it is cancelled, and a bid of 6 takes its id in the same request. The archive drops all that, and in both runs the order is
replaced again and cancelled. The state, the archive and the fills in the records are then alike, and the right sizes are 10 and 6. The first place would have to go into the events that replace or end an order, which
every client decodes. We left those alone for an answer that already says that it is not whole.

**Test.** `test_an_old_native_orders_size_is_whole_or_says_that_it_is_not` and `an_old_orders_first_size_has_its_fills_from_after_a_step_back`. Both had allowed a 206, and now ask for 200.

**Cost.** Eight bytes more for each live order, 56 in the book in place of 48, and about five in a replaced order's record.
