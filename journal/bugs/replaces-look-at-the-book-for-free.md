# Replaces of a request's own orders stalled the venue

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** An account with no money sent 500 requests a second, each of 500 places and 500 replaces of one id. A
bystander waited 1.9 s, and the lead moved.

**Cause.** Deciding whether to hold a request looked at the book for each pair of a replace and an earlier place of its
name, before any rate limit.

**Fix.** A request that replaces an order of its own placing is held without a look. That takes one pass.

**Test.** `a_request_that_moves_its_own_order_is_held_without_a_look_at_the_book`.

**Cost.** Such a request runs at the close even if it would not trade. Its answer came then anyway.
