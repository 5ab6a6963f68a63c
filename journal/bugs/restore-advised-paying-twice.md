# `restore` advised a sum that paid a withdrawal twice

**Found by** an independent test of restores.

**How it showed.** An account of an abandoned generation got 1,000 and withdrew 900. `restore` said that the 900 were taken again, and advised opening the account again with 1,000.

**Cause.** Whatever an account did not owe counted as taken, and an account that does not exist owes nothing. The sum also left out its transfers.

**Fix.** Nothing counts as taken from such an account. The sum allows for transfers in both directions.

**Cost.** None.

**Test.** `the_sum_that_reopens_a_lost_account_allows_for_all_that_it_has_moved`.
