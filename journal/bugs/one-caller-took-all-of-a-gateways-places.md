# One HTTP caller could take all of a gateway's places

**Found by** reading the code. It was not reproduced on processes.

**How it showed.** Callers without a token could hold every subscription, waiting read or waiting action, and one account every socket of those with tokens. All others then got 429.

**Cause.** Each limit was one pool.

**Fix.** Each pool is twice as large, and an account takes a place only while it holds fewer than are free. Callers without a token count as one. So one caller
alone has the old limit, and a newcomer always finds room. A fixed share for each account lost: it is either too small for a maker or too large to protect anybody.
Looking up a token that a gateway has not seen has a pool of its own, since nobody knows yet whose it is.

**Test.** `each_caller_leaves_as_much_as_it_takes`, of the rule alone.

**Cost.** A gateway can hold twice as many waiting requests and subscriptions. Callers without a token [were later told apart](strangers-crowded-each-other-out.md).
