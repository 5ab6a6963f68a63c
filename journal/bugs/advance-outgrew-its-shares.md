# A vault's advance counted for more than its shares were worth

**Found by.** An independent test of the newest fixes to the vault.

**How it showed.** A holder was paid ahead during a halt, and the vault's short reopened at 2.9 times the price. The other's `balance` said 26,312, and 22,501 after the leaver's `collect`.

**Cause.** A share's price counted all of the advance, while settling destroys at most the shares that it was paid on.

**Fix.** The price is the one that settling would leave. Those who stay still bear a short that more than doubles, since no holdback bounds a short.

**Test.** `an_advance_counts_for_no_more_than_its_shares_are_worth`, and `known_stayer_bears_a_leavers_short_that_more_than_doubles` for what is left.

**Cost.** One more number in the vault's state.
