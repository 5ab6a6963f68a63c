# While a real jump waited, its loser could trade its money to a friend

**Found by.** A reading of the earlier fixes to margin under doubt, and then a seeded search with cooperating accounts.

**How it showed.** A price fell 40%, which would bankrupt a pool. In the 1.5 s before that counted, a friend filled its older quotes in another market,
and it closed those and its other positions to the friend under the mark. The fund paid for all of it.

**Cause.** So that a mistyped price would change nothing, old quotes and closes near the mark ignored a jump. Nothing can tell the two apart until the next price.

**Fix.** Such fills [wait for the answer](../one-rule-for-fills-under-doubt.md).

**Test.** `friends_make_no_deficit_at_any_price_that_was_sent`, `a_taker_goes_past_an_order_that_waits_for_a_jump_but_not_far`.

**Cost.** Until a mistyped price is corrected, a pool that could not bear it makes no fill that costs it anything.
