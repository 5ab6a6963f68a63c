# Fees, reversals and escrows moved the venue's debt between customers

**Found by** a test of 0.7.0 from outside, for the first three rows, and by an independent test of the fix for the last. The others were found by reading the code for more of the kind, and by the new search.

| How it showed | Cause | Test |
|---|---|---|
| After `withdraw-fees`, an equal customer got less than one who had left, and a newcomer paid older debt. | Fees counted in the rate's base, and left without a share. | `fees_that_leave_move_no_debt_to_customers` |
| A customer withdrew 400,000 on a deposit that bounced. It escaped its share, and an equal one got 342,857 of 363,636. | The reversal left the spent credit spent, and took older money without a share. | `a_deposit_that_bounces_frees_no_older_money_of_the_debt` |
| A newcomer that reserved memory for a second got 83,220 of its 90,000. | Money that left for the reason `Gas` counted as lost. | `late_money_keeps_its_credit_while_it_is_a_deposit_for_memory` |
| The reversal of an older deposit used up the credit of a real late one, and made newcomers bear the rise in the rate. | It was booked like a withdrawal of late money. | `an_older_deposit_that_bounces_bears_nothing_and_spends_no_credit` |
| A withdrawal that a restore took again left no share. | Collecting never asked for one. | `a_withdrawal_that_a_restore_takes_again_leaves_its_share_again` |
| The first fix still moved debt if the reversed money was in a vault, if the debt had grown, or after an activation. | It struck only what the customer had, and spared late money only for older deposits. | `a_deposit_that_bounces_while_its_money_is_elsewhere_moves_no_debt`, `a_late_deposit_that_bounces_after_more_debt_leaves_none_of_that_to_newcomers`, `after_an_activation_a_reversal_tells_a_late_deposit_from_an_older_one` |

**Fix.** Under rules 8 all of them go through [one reckoning](../reckoning-every-flow.md). `over_any_flows_equal_customers_get_equal_sums_and_newcomers_bear_no_older_debt` mixes them.
