# A resend stayed in doubt although its answer was in the archive

**Found by** a trial of the documents' limits.

**How it showed.** A session placed an order, another session of the account sent 22,000 large requests, and the first one's resend got `InDoubt: TooOld`.

**Cause.** The search began at the account's newest page, although the state tells the session's first and last answer, and gave up after 20,000 pages.

**Fix.** It covers only the pages between those two updates. It reads 16 at each end whatever is left of its budget, since a resend is mostly of a
session's last requests, or of a short session's first. Raising the budget lost: it bounds what one request can make a replica read.

**Test.** `a_first_answer_is_found_however_many_pages_other_sessions_have_filled_since`.

**Cost.** Up to 32 more pages for a search. An answer in the middle of a range of over 20,000 pages, few of which are its session's, is still given up.
