# During a halt, a lost account could give a friend 2% of its other positions

**Found by.** Reading the rules of 0.4.0.

**How it showed.** An account whose halted position could cost more than all its equity sold another, worth 392,000, to a friend for 7,840 less.

**Cause.** A close could ignore doubt up to the backstop margin that it freed, so that [a halt holds up no stop](halt-holds-up-a-stop.md).

**Fix.** Under rules 5, such a pool closes within 0.1% of a fresh mark. Only a trigger from before the doubt keeps the wider room. Allowing nothing lost, as a taker could then never cross a spread.
Treating old stops alike lost, as it brings the earlier bug back: a sound account with a stop and a lost one look the same to the venue.

**Test.** `a_pool_that_a_halt_may_have_bankrupted_gives_a_friend_no_more_than_a_spread`, `a_friends_program_gets_no_more_by_liquidating_such_a_pool`.

**Cost.** A sound account in that state cannot close into a wide book by hand. One that laid a stop before the halt can still give 2% away, if its friend has the best bid when that fires. [The ways that we found to prevent that are worse](../stops-from-before-a-halt.md).
