# Word from before an activation excused missing records

**Found by** the simulator, in one seed of 1,380.

**Cause.** A gap in the records counts as never recorded once a majority of the voters have said what is due. Under rules 2, a new replica heard that and was cut off, while the voter activated rules that need records and recorded 100 blocks.
When the replica was level again, it took those blocks for never recorded, on the earlier word. It was ready, and was promoted, without them.

**Fix.** Under rules that need records, only the word of a voter that knows of that need counts. It shows in what the voter calls due, which then has no end.
Merely forgetting who was heard, at the activation, would have let a delayed message do the same harm.

**Test.** `word_from_before_an_activation_excuses_no_later_gap`.
