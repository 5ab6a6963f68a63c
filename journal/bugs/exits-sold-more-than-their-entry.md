# A bracket's exits sold more than its entry had bought

**Found by** an independent checker of clients' records, under random load with no fault.

**How it showed.** A trader was long 10, and bought 4 with a bracket. The take-profit fired and rested, the stop sold 3, and the take-profit later sold 4 more.

**Cause.** An exit was cut only as it fired. The reference model had the same rule, so it agreed.

**Fix.** Under rules 6 every fill of an exit is bounded by what its bracket has open, as a reduce-only order's is by its position. That also covers an exit that is
enlarged, is unfinished, has no trigger or is not reduce-only. The last kind could then have been depth that never trades, so no exit counts for funding.

The first fix missed an exit that is not reduce-only when a crowd of takers met it, because the matcher's copy of a book has no client ids. The random histories with eight
client ids found that. `a_crowd_of_takers_gets_nothing_from_a_plain_exit_whose_entry_has_not_filled` shows it.

**Cost.** Exits always take the exact path of matching. A resting one can show more in the book than it will trade.

**Test.** `two_exits_together_sell_only_what_their_entry_bought`, `an_exit_that_is_made_larger_takes_only_what_its_entry_bought`.
