# The market can take what an account owes

Open.

**Found by** a review of the manual's caveats. A test then showed it.

**How it shows.** An account with 50,000 is long 400,000, and owes 50,000. The mark falls by 1%, and 4,000 of the debt can be collected only from a later deposit.

**Cause.** A debt is collected only from money that is free, so that a restore or a reversal liquidates nobody.

**Why it is open.** After a restore no rule can prevent it. The positions are the backup's, and the price has moved since, so the loss is there at the first new mark.
Closing a debtor's positions at once would stop later losses. But it liquidates a customer whose deposit is about to be sent again, and [lost for that reason](owing-account-traded-its-debt-away.md). That was reasoned, and nothing was built.

**Test.** `known_the_market_can_take_what_an_account_owes`.
