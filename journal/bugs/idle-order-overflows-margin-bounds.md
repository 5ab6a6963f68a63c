# One forgotten order aborted every replica

**Found by.** An independent test of the engine and programs.

**How it showed.** An account rested one bid in a thin market and idled. After 8.35 million ordinary updates of prices,
ten days at a feeder's pace, all five replicas aborted at one entry with `attempt to subtract with overflow`.

**Cause.** A market that tells its users of a move widened their margin bounds for the drift so far, and never measured
them. An account without a position has no alarm, so nothing else did either. The bounds compounded until they
overflowed.

**Fix.** Bounds that widening leaves without free margin are void, and their next use measures them. They could pass no
check anyway. That keeps them within the account's real money, under all rules, and no hash changes since bounds are
only a cache. Saturating arithmetic lost: the adjustments after it would have made the bounds wrong.

Every other value that grows with age was then read. One more had no bound: void drift alarms are dropped as the drift
passes them, and piled up while it stood still. They are now swept when they outnumber the accounts. The drift itself
lasts for 2³⁹ doublings of a price since the last start, the funding index for 2⁶⁷ fundings at the largest rate and lot,
and order times are thinned out. References of movements grow only with money that has come in.

**Test.** `the_bounds_of_an_idle_account_do_not_grow_with_the_prices_that_pass`,
`void_alarms_do_not_pile_up_while_the_drift_stands_still`.

**Cost.** One comparison for each widening.
