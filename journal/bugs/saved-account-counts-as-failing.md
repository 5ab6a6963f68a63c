# An account that a collected debt saves still counts as failing

Open. `known_an_account_that_a_collected_debt_saves_counts_as_failing_for_one_more_block` shows it.

**Found by** the comparison with the reference model, at seed 2564 of `restores_that_take_withdrawals_again_and_give_fresh_numbers`, which CI does not run.

**How it shows.** After a restore, the venue's `liquidations_pending` was one higher than the model's. The test above has such a difference, which lasts one block. That the seed has the same cause was only reasoned.

**Cause.** The exchange counts the failing accounts at the end of its close, and the machine collects debts after that.

**Why it is open.** There was no time to test a fix, and none was tried. Counting again after a collection should do.
