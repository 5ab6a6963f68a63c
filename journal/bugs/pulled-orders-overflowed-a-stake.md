# Pulled orders overflowed a stake

**Found by** an independent test of extreme sizes on real processes.

**How it showed.** A maker had 1,100 orders of the largest size pulled in one block. All five replicas aborted, and again at every start. 0.4.0 did too.

**Cause.** A stake's open size is packed into 47 bits. Its true value always fits. But the programs' view, undoing and loading each replay the orders apart from the
doom that discounts them, and nothing bounds the sum on the way.

**Fix.** A change that would not fit is carried in a wide sum beside the stake, until later changes bring it back (`Stakes::storable`). That is one rule for all three
places, and it changes no hash, so a venue that has stopped opens again. Replaying in true order would not do, since held orders are in no journal and their discounts
are. A bound on new orders would have reopened nothing.

**Cost.** Two comparisons for each cancel.

**Test.** `a_view_follows_any_sum_of_pending_cancels`, `a_revert_brings_back_any_sum_of_pending_cancels`, `records_with_any_sum_of_pending_cancels_load`.
`a_folder_on_which_pulled_orders_stopped_version_5_opens_with_every_order` opens a folder on which the released 0.5.0 aborted.
