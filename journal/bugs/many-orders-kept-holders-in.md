# A manager kept holders in with 15,000 resting orders

**Found by** an independent test of programs, on processes.

**How it showed.** In a vault with an `orders_max` of 20,000, every way of leaving ran out of gas. An upgrade then took the holder's money.

**Cause.** A redemption may cancel all orders, at 700 late gas each, and the terms could allow any number.

**Fix.** A fund refuses terms with over 5,000 orders or 256 markets. Leaving in kind from both at once takes 4.5 million late gas, of 10 allowed. Only a vault that anyone may trade, which is for load tests, has no bound.

**Tests.** `a_holder_leaves_in_kind_from_the_most_markets_and_orders_that_terms_can_allow`.
