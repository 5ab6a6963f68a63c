# Rejected exits stalled the venue

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** An account with 256 exits and one doomed quote sent 500,000 more exits a second. All were rejected,
and a bystander waited 3 s.

**Cause.** The search for a doomed order that makes room ran before the rate limit, and counted nothing.

**Fix.** It is not made past the limit, and counts for what it passes.

**Test.** `a_search_for_a_doomed_order_counts_towards_the_rate_limit`.

**Cost.** A reduce-only order counts its stake's exits twice.
