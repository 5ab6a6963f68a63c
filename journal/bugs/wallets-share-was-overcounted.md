# A small wallet's cancels were refused for another's flood

**Found by** an independent test of makers under overload.

**How it showed.** A wallet with 60 single orders in flight had one batch of 200 cancels refused, at well under its share.

**Cause.** Each of a wallet's actions has its own connection, so its load was estimated as this action's size times their number.

**Fix.** The gateway keeps each account's sum.

**Cost.** None.

**Tests.** `an_accounts_share_counts_each_single_request_at_its_own_size`.
