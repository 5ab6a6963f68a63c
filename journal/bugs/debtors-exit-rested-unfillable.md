# A debtor's exit rested although it could not fill

**How it showed.** An account that owed all its equity was long 40 at 10,000, and offered them reduce-only at 9,700. The book showed the offer until a taker met it, and it was then removed.

**Cause.** A debtor may not close far from the mark, and that was checked only at a fill. The close pulled its quotes, but no reduce-only order.

**Fix.** Under rules 7 each close asks the fill's own check of every resting exit of a debtor, and removes those that fail. Pulling all its exits on that side would have taken constant time, but also a take-profit at a fair price.

**Test.** `the_close_removes_its_resting_exits_that_cannot_fill`, on both sides of both bounds.
