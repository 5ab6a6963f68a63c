# A resend stayed in doubt although its answer was in the archive

**Found by** a trial of the documents' limits.

**How it showed.** A session placed an order, another session of the account sent 22,000 large requests, and the first one's resend got `InDoubt: TooOld`.

**Cause.** The search began at the account's newest page, although the state tells the session's first and last answer, and gave up after 20,000 pages.

**Fix.** It covers only the pages between those two updates. It reads 16 at each end whatever is left of its budget, since a resend is mostly of a
session's last requests, or of a short session's first. Raising the budget lost: it bounds what one request can make a replica read.

That still gave up on an answer amid 20,000 pages. Now a gateway that is told `TooOld` asks for the newer half of the range, and works back, with steps that
halve at each refusal and double after each miss. A page has at least one update, so only a refusal of under 20,000 updates is final. An index by session lost: it would grow
with every request, and change the archive's format.

**Tests.** `a_first_answer_is_found_however_many_pages_other_sessions_have_filled_since`, and `a_resend_is_settled_beyond_the_reach_of_one_search`.

**Cost.** Up to 32 more pages for a search. A long one reads its pages a few times over, in turn with other queries, and one that ends at the archive's edge takes some tens of queries.
