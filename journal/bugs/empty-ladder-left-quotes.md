# An empty ladder left quotes that were not post-only

**Found by.** An independent test of makers' tools, on real processes.

**How it showed.** A good-till-cancel ask filled after its owner's empty ladder was acknowledged.

**Cause.** A mass quote looked only at post-only orders, although an empty one is said to cancel all quotes.

**Fix.** Under rules 6 it cancels them all. A ladder with levels still leaves the others alone.

**Test.** `only_an_empty_ladder_cancels_quotes_that_are_not_post_only`.

**Cost.** A maker or program that kept plain orders beside an empty ladder loses them.
