# Orders that could add no depth held funding at zero

**Found by.** A trial of [an earlier fix](funding-samples-misjudge-orders.md).

**How it showed.** A maker whose protection pulls all after one fill rested 52,000 bids ahead of a deep one, 2% over the mark. The long paid nothing.
So did 210 accounts with 256 exits each, and 1,100 bids that only a halt made unfit.

**Cause.** Every sample started from the best order, and spent its bounded looks on the same ones.

**Fix.** Reduce-only orders and those of a discredited stake are dead to a sample, whatever comes before them. So the book can remember having passed them, as it does
for doomed orders, and they need no budget. A sample that runs out of looks discredits the stake that wasted most. No order is removed.

- Taking no sample then would let the owner choose which samples count.
- Dooming such orders would remove honest exits whenever someone has used the budget up.
- Going on from where the last sample stopped fails for protection, where an order's worth depends on those before it.
- Discrediting every stake that wasted a look would let one account silence the honest makers beside it.

**Test.** `a_stake_whose_orders_use_up_a_sample_hides_no_depth_from_the_next`, `nor_does_one_whose_orders_only_doubt_makes_unfit`, `nor_does_any_number_of_exits`,
and `small_bids_that_use_up_a_sample_are_passed_from_the_next_on` for the model.

**Cost.** Each stake can still void one of the 6,000 samples of ten minutes. For a minute after a sample has passed 64 dead orders, placing and cancelling take the book's slower path.
