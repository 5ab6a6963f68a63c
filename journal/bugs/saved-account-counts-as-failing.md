# An account that a collected debt saved still counted as failing

**Found by** the comparison with the reference model, at seed 2564 of `restores_that_take_withdrawals_again_and_give_fresh_numbers`.

**How it showed.** After a restore, the venue's `liquidations_pending` was one too high for a block. That the seed has the same cause as the test below was only reasoned.

**Cause.** The exchange counts the failing accounts at the end of its close, and the machine collects debts after that.

**Fix.** It counts again after a collection. The count is in no hash, so this needs no new rules.

**Test.** `an_account_that_a_collected_debt_saves_no_longer_counts_as_failing`.
