# Replaying a real order feed

## Why

The reference model was written from our own rules, so it cannot show that those rules are what a real
venue does. Thirty minutes of Bitstamp's BTC/USD can: 314,057 order events and 284 trades, from the
sample data of ob-analytics (mczielinski/ob-analytics, commit e3a5e99). The data is not in this
repository. `crates/kestrel/examples/replay_bitstamp.rs` sends it through a running cluster.

## Result

**280 of the 284 trades come out the same** in buy order, sell order, price and size. Kestrel makes
287. Every difference is in the feed:

| Cause | Bitstamp's trades missed | Kestrel's extra |
|---|---|---|
| Two market buys are reported with size 0, probably because they were sized in dollars | 2 | |
| So one maker still has what the first of them took, and its next trade is larger | 1 | 1 |
| Two asks of the opening book are never deleted, though Bitstamp then trades at and past their prices | 1 | 6 |

The engine also rejects 22 bids at price 0, and 6 orders for their size: those two of size 0, and
four over its limit of 2³⁶ lots.

## Wrong guesses

**That every created order is a limit order.** A throwaway matcher then made 12,114 trades, of which
135 matched. The feed gives no order types, and reports a post-only order that would cross as created
and deleted in the same millisecond. Leaving out the 100,932 orders that are deleted whole in the
millisecond of their creation gives the result above. This uses the feed's outcome to infer a type, so
the replay tests price-time priority and partial fills, and not the post-only rule.

**That ordering two accounts would be cheap.** One account cannot trade with itself, and two sessions
have no order between them unless one waits a block for the other. Waiting wherever a bid and an ask
could meet needed 33,951 waits with those orders in, or about an hour. Without them it needs 574, and
the replay takes 59 s.
