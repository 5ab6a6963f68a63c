# A restarted feeder confirmed its own wild quote

**Found by** reading the code. A test then showed it.

**How it showed.** A source gave one wild quote, and the feeder was restarted. It read the same quote and sent it again, and the jump became the mark.

**Cause.** A second price confirms a jump, and only the feeder's memory told a copy from a new quote.

**Fix.** At its start a feeder reads its key's votes. Where a jump waits, a first quote with the vote's price counts as sent, unless its time shows
it to be new. Dropping every first quote lost: a source that stands still, or a
single line, would never be sent.

**Test.** `a_restarted_feeder_does_not_confirm_its_own_wild_quote`.

**Cost.** One query at the start. A true jump may be confirmed one quote later.
