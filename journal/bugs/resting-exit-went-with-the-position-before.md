# A resting exit went with the position before its own

**Found by** an independent test of a case that [an earlier fix](stop-went-with-the-position-before-its-own.md) had left.

**How it showed.** One batch closed a long, opened another and placed its take-profit limit. The answer said that the limit rested, but it was gone.

**Cause.** The entry was held. The exit found the old position, so it rested at once, and went with that.

**Fix.** Under rules 6 an exit that is placed behind a held entry is held too, and its answer tells what became of it at its turn. Sparing it in the book would have let it
trade against the old position, or be removed by a taker between the two.

**Cost.** A shard cannot know whether a new order will cross. So an exit behind a recent order on the other side runs on the whole engine.

**Test.** `a_limit_exit_behind_a_held_entry_outlives_the_position_before_it`.
