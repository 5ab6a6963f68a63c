# Funding samples counted the wrong orders

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** Three ways. A bid whose owner parked its money in a doomed isolated stake failed every taker, yet
cost a long 38,000. A thousand small bids that protection would pull hid a deep one, and held funding at zero. And one
wild price in another market made the sample remove a sound maker's bid.

**Cause.** The close returned isolated collateral between the held takers and the sample. Orders that add nothing took
one of the 1,000 looks. A sample removed whatever was unfit, even for doubt alone.

**Fix.** Books are measured before the close frees any money. An owner can still be poor only between two of its own
held requests, and no measuring can see that. So a stake that fails a taker through the mark counts in no sample for ten
minutes. Orders that add nothing take no look, within a budget. Giving the last price reached when the looks run out
lost, since such orders could then make a premium. An order that only doubt makes unfit stays.

**Test.** `money_that_only_the_close_sets_free_backs_no_bid_in_its_sample`,
`a_maker_that_could_not_pay_a_taker_moves_no_funding_for_ten_minutes`, `orders_that_add_no_depth_hide_none_behind_them`,
`a_sample_removes_no_bid_that_only_doubt_makes_too_dear`.

**Cost.** A close may pass 50,000 more orders, and there is one more table. Over 51,000 such orders [still hid the depth](void-orders-held-funding-at-zero.md).
