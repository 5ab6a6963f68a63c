# Whole answers about an account

## The problem

The HTTP API rebuilt an account by replaying its last 20,000 updates in the gateway. A fill behind
21,000 other updates was missing from a 200, its order was `unknownOid`, and the first read cost as much as
the account had been busy: 2,352 ms for the maker of `examples/reads.rs`.

## Where an order's past lives

The engine knows a live order's present. Clients also ask when it was placed and how large it was, and
what became of it after it ended. Only the last option was built; the others were reasoned.

| Option | Verdict |
|---|---|
| A time and a first size on every order in the state | True however old the order is. But it adds to every placement, journal entry and checkpoint, and says nothing of ended orders |
| The time inside the order id | A block's time is known only at its close, it can step back, and the size is still missing |
| Scan the account's pages on the replica | A page for each update, so a miss still costs as much as the account was busy |
| Index each account's orders and kinds of event in the archive | Chosen. Nothing on the matching thread, and the pages stay the only truth |

An entry is a 28-bit hash and a page. The bucket depends on the account alone, so all its open orders cost one
read a segment. A story needs only the last event of four kinds, so an order that was replaced a million times
costs two pages. The new buckets follow the old ones in the same file, where the release before does not look.

One run each, on 32 cores with a load average of 95:

| A maker with 22,500 updates of 100 replaces, still quoting | Replay | Index |
|---|---|---|
| First `openOrders`, 5,000 orders | 2,352 ms | 163 ms |
| The same, 19,000 orders | | 342 ms |
| The archivist's processor time, for 2.25 million events | 0.19 s | 0.30 s |

On a quiet venue 10 orders took 2 ms, and 100,000 took 540 to 880 ms with either design.

The price: an order older than the archive has no `timestamp` or `origSz`. Moving those two into the state
would cure that, and would need nothing here undone.

## Saying that it is not whole

An error is right where a client would act on the gap: a page from a start, or `unknownOid`. But "the most
recent" of an account older than the records could then never be answered. Those get 206 and a header, which
both clients take for success. Archives end in different places, so two replicas agree on what both have.

Clients page by time, either from the last time or from the next. A page cut within one block would lose
fills for the second kind, and a page of one block would hold up the first for ever. So a page ends with a whole
millisecond that is not its first.

## Books

A socket's book was a snapshot of 5,000 levels plus deltas, and ran dry. A new snapshot when it runs low
would cure that, but deltas do not count orders. So a delta now only prompts one query for all subscribers,
which can cost a block's delay. Levels count their orders in an array beside them. With that, the echo of
rejected orders and the hooks below, `speed` matched a second in a median of 150 ms, and without them 149,
over six runs each that ranged from 140 to 175.

## Cumulative funding

Three totals in the position would take it past its cache line, and adding up history would make the most
polled read grow with an account's age. Both were only reasoned. The totals have a table of their own that only
a payment touches, and a fill notes in a spare byte of the position which of them it has ended.

## Isolated margin

The first rule (`f97794b`) took margin only at a fill, and took all that the position lacked. We guessed that
an unfunded order was harmless, since it is removed when met. But 60,000 of them rested on no money and
blocked a seller. And one lot sold into a bankrupt position's old bid pulled its whole deficit from the cross pool.

Now an order that can rest takes its margin at once, nothing takes more than its own, and what an order held
goes back with it. Counting those orders in the cross pool would keep their margin out of risk while they
rest, but every cached bound on that pool would have to follow isolated stakes. That was only reasoned.
