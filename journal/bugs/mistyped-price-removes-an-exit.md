# A mistyped price in one market removed an exit in another

It came with [the one rule for fills under doubt](../one-rule-for-fills-under-doubt.md).

**Found by.** An independent test of that rule, three times of three.

**How it showed.** An account was long in two markets, and an exit rested 1.5% under the mark in one. The other's price was mistyped, a taker met the exit, and the price was corrected. The exit was removed as `margin_short`.

**Cause.** `waits_for_jump` let an order wait only within 1% of the mark.

**Fix.** That condition is gone: any order that only the jump makes unfit waits. Widening it to the backstop would have left the same bug one tick further out. An order that waits moves no money.

**Test.** `nor_does_it_take_one_that_is_far_through_the_mark`. Two tests named `money_that_is_in_doubt_cannot_leave_...` asked for such an order's removal, and now ask that it neither fills nor goes.

**Cost.** Until the jump ends, no order rests across one that waits, however far through the mark that is.
