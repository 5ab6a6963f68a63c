# An upgrade passed holders that could not leave

**Found by** a test of 0.7.0 from outside. The ceiling of 0 and the fund's own debt were found by reading the checks of a call.

**How it showed.** A vault's new code took the money of a holder that had tried every way out for the whole delay. The holder owed the venue, had a ceiling on operations, or was a program that the operator had paused. Or the vault had borrowed, so that no leaver's money could back its part of the positions.

**Cause.** The delay went by statuses alone, and compared a fund's margin with an equity that included its loans. A ceiling refused every call that granted trading, which leaving in kind needs.

**Fix.** Under rules 8 a ceiling refuses the orders under such a grant, and not the call. The delay asks `is_kept_in` of every user and of the program, and takes the debts that a fund has noted off its equity. All of this is in the venue, so it covers deployed funds.
A program sends no calls of its own, so the venue now also notes into which programs it has paid. Otherwise a lender's upgrade would pass a paused supplier.

A debtor still cannot queue its shares. The venue cannot tell that from a pledge to a friend, which moves no money either.

**Tests.** `an_upgrade_waits_for_every_holder_that_the_venue_keeps_in_but_for_none_that_keeps_itself_in`, `an_upgrade_waits_while_only_a_loan_covers_the_margin_of_a_funds_positions`, and the test of ceilings in `controls.rs`.
