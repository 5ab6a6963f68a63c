# A ladder that broke a fund's limit left stale quotes up

**Found by** an independent trial from the guide, before release.

**How it showed.** A vault offered nearly its whole leverage. The mark rose 1%, the same size at the new price passed the cap, and the call reverted. A taker then bought the old offer.

**Cause.** `Fund::quote` checked its limits as a batch does, by aborting, which also undoes the cancels.

**Fix.** A post-only ladder has no fill to undo. So each of the eight limits, and the vault's band, now cancels that market's orders and commits with the reason.
A ladder that protection had frozen could also answer 0, since the fund judged that by its count of orders in all markets. It now reads the ladder's own status.

**Tests.** `a_ladder_that_breaks_a_limit_takes_its_markets_quotes_down` and `a_frozen_ladder_does_not_pass_for_resting_beside_orders_in_another_market`.
