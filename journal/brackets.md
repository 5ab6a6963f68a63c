# Brackets, and moving a stop

**The problem.** ccxt sends an entry with its stop and take-profit as `normalTpsl`, a stop for a position with size 0, and moves a stop with a plain modify. All three were refused.
Reduce-only triggers already existed, but are no bracket. With the mark at 101, a bid at 95 and a take-profit at 100, the take-profit fires at once. It then sells some other position, or is removed.

None of the options below was timed. They were judged by what they get wrong.

## Where a bracket lives

| Option | Verdict |
|---|---|
| The gateway places the exits when it sees the fill | The position has no stop while that gateway is down. |
| The engine keeps the exits in a row, and places them at the first fill | They cannot be listed, cancelled or moved until then, and placing can fail when it is too late to say so. |
| A new kind of trigger that names its parent | Triggers are inside `Placed`, which older readers must decode. |
| No link: an exit sleeps while there is no position | Wrong as soon as the account has another position or a second bracket. |
| **Ordinary orders, tied by a row that an earlier operation of the request makes** | Chosen. No event, query or index changes. The row comes first, so it counts an entry that fills on arrival. |

One number, `open`, replaced the separate cases of the first design: cancelled unfilled, cancelled in part, the other exit filled, closed by hand. Resetting it when a position ends was a wrong turn:
the lazy matcher notes an end only for accounts with exits, so the two paths could have differed. Cutting it to the position at every fill has no such case.

An exit falls asleep only when a mark reaches it, with a row like a due order's. So placing and replacing need no hook.

Reviews could go round all brackets with a budget and a stored cursor. At 256 a close, 100,000 brackets would take 400 closes, and a reused client id could be taken for an exit meanwhile.
Instead the rule reviews all at every close, and a set of the stakes that have had a fill or a removal makes that cheap. The set is no state: loading a row puts its stake there.
While a shard has no bracket, each of its fills and removals pays one test of an empty map.

## Moving a stop

Keeping the order's id would need a new event, and the archive's stories and its index of tags would have to follow it. A new order in the old one's place needs only `Placed` and `Removed`, and is what
bots see on Hyperliquid. It is a new operation, so that a native `Modify` still refuses what it did. The gateway cannot know whether a stated `cloid` is new without a read, which costs a block, so the engine decides.
One that turns out to be a plain modify stays on the staged path. One that makes a new order parks its account, as a bracket does.
Random traffic found that a supersede could give an order the id of a departed one of its own bracket. That order was then removed twice, and the engine panicked, so it is refused.

NautilusTrader then showed that keeping the `oid` is itself a fault for it. Its modified order stayed pending for about 8 s, and then stood in its cache at the old price. It waits for a new `oid`.
It names the order by its `cloid` and repeats that in a single `modify`, so that form now makes a new order. `batchModify`, which the Python SDK and ccxt send, keeps the `oid` and the queue place.

## What the seven clients showed

- We guessed that nktkas needed a made-up spot pair. Its next release needs none, but asks for `outcomeMeta`.
- NautilusTrader missed both fills that happened while its gateway was down: it follows `userEvents`, which has no snapshot. Repeating fills there would mend that, and would make every bot that sums them count twice.
  So it needs its own reconciliation switched on.
- The Rust SDK drops a ledger message that has one of our own kinds of update. Sending those in messages of their own would split most snapshots for everyone else, so they stay.

## What a second look showed

Each client was run through a relay that logged every refusal, and held the orders so that a fault struck with all seven in flight.
Their books were then compared with the command line's.

- Hummingbot had never had a fill over its socket. It subscribes to `user`, the name of the channel, and we knew only `userEvents`. It ignores the error, completes each order 5 s late
  without its fills, and finds them at its next poll. Its books ended right, which was all that the test asked. The gateway now takes both names.
- Hummingbot missed the fill of a resting order in three of five outages. Its cancel of a lost order races its poll for fills, and it forgets the order when told that it is gone. That answer is true, so we left it, and left the test strict.
- All seven came through the leader's loss. With an order's answer lost and the gateway away for 45 s, Hummingbot, NautilusTrader and freqtrade never booked its fill.
