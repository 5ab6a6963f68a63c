# One oracle key of three priced a new market alone

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** ETH was listed at 100. One key said 80 just before the other two said 100, and a sound long lost
20,000 of its 21,000.

**Cause.** A key counted as one of several only once others had voted in that market.

**Fix.** If the venue has other oracle keys, a market's first key is held to the tolerance for a minute, as one that is
left alone is. Holding it for good lost, since keys may divide the markets among them. Counting only keys that price
other markets lost, since that leaves a venue's first market open.

**Test.** `the_first_of_several_keys_cannot_move_a_new_markets_mark_before_the_others_have_had_a_minute`.

**Cost.** With a spare oracle key, a market that is listed over 2% from its price is stale for a minute.
