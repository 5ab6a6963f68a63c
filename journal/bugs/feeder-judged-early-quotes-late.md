# The feeder misjudged or lost a new market's early quotes

It came with [checking them like any others](feeder-takes-a-new-markets-last-arrival.md).

**Found by** an independent test of that change, three times of three each, and the third case by its reading.

**How it showed.** Within 2 s of a listing: a quote dated 2.9 s ahead became the mark and shut out the sound one; 140,000 quotes of one other symbol pushed out the market's only quote, and the feeder exited 0; and a copy passed for new if a reconnection's first message lacked the symbol.

**Cause.** Kept quotes were judged at the time of their replay, all symbols shared one queue, and a reconnection was a flag on markets that were already known.

**Fix.** A quote is judged by the time and counts of its arrival, and reconnections are such a count. When there are too many, each symbol keeps its newest. If one loses even those, a market that then appears without a quote counts as failed until it gets one.

**Tests.** `a_new_markets_early_quotes_are_judged_as_of_their_arrival`, `a_crowd_of_other_symbols_loses_no_new_markets_quote_in_silence`, `a_new_markets_copy_is_known_after_a_reconnection_that_began_with_another_symbol`.

**Cost.** After such a flood the feeder can exit 1 for a new market that never had a quote.
