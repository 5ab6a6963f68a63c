# Calls between a maker's orders

## The problem

In `huge-makers`, twenty firms send all of `peak`'s orders and calls. A call *parked* its account: the matching thread queued the call, and then ran all of that account's later requests in the piece.
Each firm calls 75 times a block, so nearly every order took that way. `alone --path` gave the parked stage 21 to 32 ms of a block's 30 to 43.

## The options

| Option | Verdict |
|---|---|
| Hand the waiting requests back to their shards, in rounds | Reasoned only. Calls must be queued in log order, so a round ends at the first account that calls twice. With twenty accounts that is about five calls, or a hundred orders, which is not worth waking a thread for |
| Queue calls in the shards | Reasoned only. A call's number, its price and the room in the queue depend on every call before it |
| **Let the account go on, with the most that the call can take set aside** | Built |

A call and its account's later orders share only three things. The shard counts the call towards the rate limit, gives its answer a number, and adds its margin to the *reserve* that unconfirmed orders already had.
An order that passes with the reserve would pass after any real escrow. One that does not parks its account as before, and so runs after the call.

The reserve is the escrow at the highest price that the piece could reach, which is 101 times the lowest or more, plus the customer's unpaid fees. An account with less margin than that is parked as before.
So is one whose request has other operations beside the call.

## The result

These are `alone scenarios/huge-makers.toml --seconds 5 --threads 4 --path`, old and new side by side, on a busy Intel Xeon. All six runs ended with the same hash and the same digest of the feed.

| Pair | Path of the median block, ms | Its parked stage | CPU for an operation, ns |
|---|---|---|---|
| 1 | 37.3 to 11.6 | 26.2 to 1.7 | 1,599 to 868 |
| 2 | 30.1 to 20.4 | 20.6 to 3.0 | 1,440 to 1,238 |
| 3 | 43.3 to 12.5 | 31.7 to 1.8 | 1,586 to 953 |

The new run of the second pair was slower in every stage. What binds now is the largest firm's shard, which has half of all orders.

## What the first test missed

Its makers used up their margin with orders of halving size. The first of those that failed parked the account, and the rest then ran after the call. So the test passed with a reserve of zero, and with one at the lowest price.
It now sends a single order that fits only if the escrow is small, and both of those faults fail it.
