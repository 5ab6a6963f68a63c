# The sums that make good a lost account were wrong in three ways

**Found by** an independent test of restores, before release.

**How it showed.** A lost sub-account was to be opened again with money that its master had taken out and withdrawn. A receiver was to get nothing of a transfer that its lost payer could afford. And a further restore listed both a lost account's sums and the deposits that had made them good.

**Cause.** The list passed over a sub-account's transfers in both directions, took withdrawals off first but counted incoming transfers in their order, and could not tell its own sums from new money.

**Fix.** A master's payments in are set off against what it took out. Each transfer is covered from all that its payer got, in any order. Each sum has a reference that names the lost account. A late replica lists a transfer out of a lost sub-account too. An operator who sends a sum under another reference is still told of both.

**Test.** `a_lost_accounts_receiver_gets_what_that_accounts_own_money_covers` and `a_sum_that_made_good_a_lost_account_is_listed_once_by_a_further_restore`.
