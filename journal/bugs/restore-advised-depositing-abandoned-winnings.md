# `restore` advised depositing abandoned winnings

**Found by** an independent test of restores, before release.

**How it showed.** A lost account had won 900 and sent 1,900 to Bob. The loser got the 900 back, and `restore` advised depositing all 1,900.

**Cause.** The advice ignored what the payer had.

**Fix.** It names only what the payer's deposits and incoming transfers cover, after its withdrawals.

**Cost.** None.

**Test.** `a_lost_accounts_receiver_gets_no_more_than_that_account_was_sent`.
