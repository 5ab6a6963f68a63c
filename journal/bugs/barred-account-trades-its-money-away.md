# An account that may not withdraw can trade its money to a friend

Open.

**Found by** a review of the manual's caveats. A test then showed it.

**How it shows.** An account with the status `no-withdrawals` buys from a friend above the mark, and sells back below it. The friend can withdraw the difference.

**Cause.** The status bars payments, and is meant to let the customer trade on.

**Why it is open.** No fix is possible while the account can trade. A loss to a friend and a loss to a stranger are the same requests, and only the parties know which it was.
[A debtor's bound](owing-account-traded-its-debt-away.md) of 0.1% from the mark holds only because a debtor cannot open positions. This account could repeat the round trip. That was reasoned, and nothing was built.
The status `frozen` stops it.

**Test.** `known_an_account_that_may_not_withdraw_can_trade_its_money_to_a_friend`.
