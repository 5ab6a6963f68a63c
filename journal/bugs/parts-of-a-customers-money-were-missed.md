# Reversals and lists each missed a part of a customer's money

**Found by.** Independent tests of custody and of shared debt, on real processes.

**How it showed.** A reversal recovered nothing from an isolated pool. A deposit that was reversed out of a sub-account left its credit with the master, who then escaped the venue's debt. `admin accounts` and `sub-account list` left isolated money out.

**Cause.** Each looked only at one account, or only at cross pools.

**Fix.** Under rules 6 whatever takes money back uses one walk over the pools, and a family has its late money in common. Lists add up all pools, under any rules.

**Test.** `a_reversal_and_the_list_of_accounts_reach_isolated_pools` and `a_deposit_that_is_reversed_out_of_a_sub_account_takes_its_credit_along`.

**Cost.** A reversal can take an isolated position down to its initial margin.
