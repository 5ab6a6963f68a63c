# Deciding in the shard whether an order crosses

## The problem

A shard accepts its accounts' orders without seeing the books. So a post-only order was *unconfirmed* until its book had filed it, and a replace of it had to wait. That parked the account, and all its later requests of the piece ran on one thread. The busiest makers always park.
Ordinary quotes had a smaller form of this. An order that might turn out to be held would get a new id when it shrank, so every shrink of a new order parked too.

`peak-post-only` hides the cliff. Its prices step once a second, and its makers leave their old quotes. In `peak`, 193,000 new quotes cross those and make 323,000 trades. In `peak-post-only`, 346,000 are rejected instead. The takers are the same 283,000, so it has 465,000 trades against 788,000, and less to do. Its pieces are also short, so few orders are placed and replaced within one.

## Figures

All are means of the critical path in `alone`, in ms a block, with six threads on a busy host. The traffic is four seconds of `climb`'s at 3 million operations a second. Builds in one group ran side by side. Nothing here ran on a cluster.

| Post-only quotes | All | Parked | Fences | Accepting | Filing |
|---|---|---|---|---|---|
| Witnesses alone, run by itself | 73.6 | 13.0 | 7.2 | 17.2 | 11.7 |
| Before | 222.6 | 177.3 | | 14.1 | 0.2 |
| Best prices and witnesses | 65.8 | 5.9 | 1.8 | 18.2 | 14.4 |

Filing counts as parked work when it is done early. About 5 ms of what stays parked is calls. All three runs end with the same hash.

## What we tried

**Witnesses alone.** A witness is a resting order that no operation of the piece can remove. Books never cross, so an order at or behind it surely rests, and one that reaches it from the other side surely crosses. This needs no look at the operations' prices or at what a replace names, only a filter of the removed names, which the decoder sets.
We guessed that spreads would be a tick wide, so that witnesses would decide everything. But takers keep the small markets' spreads wide, and the quotes inside them still parked. Finding 500 witnesses for each piece on one thread also took about 1 µs each.

**Best prices alone** was the earlier prototype. A first pass finds the best price that each side can have by the end of the piece, and an order short of the other side's surely rests. We did not build it by itself, since one aggressive order then leaves every quote within its price unconfirmed.

**Both** is what we kept. Witnesses are sought only where the two best prices meet, and on all the workers. A piece has the first pass only if it has an order that could be refused, or if the last one had.

A replace states no market or side. The pass looks up the order that it names, and also joins it by hash with the piece's own places. Where a name is not known beforehand, as for a ladder, a supersede or an id that the venue chooses, it takes the account's replaces to be of that order too.

## A shrink keeps its id

Under rules 7 a held order shrinks where it is. A shard therefore need not know whether an order is held. With ordinary quotes, parked work fell from 31.8 ms a block to between 4.6 and 4.8, and filing rose from 4.2 to about 14.4. Those are different runs, and shards had meanwhile begun to encode whole answers.

Its fills stay in the answer that placed it, so whole answers now tell trades in order. The price was what [rules 6 avoided](bugs/smaller-held-order-loses-its-turn.md): a session that took only answers heard of the shrink after the fills, and under the id that the order had until its turn. An independent test met a stale size in 35 of 2,775 such shrinks. The account's stream has both in their true order.
A `Modify` of a held order is unchanged, since it promises never to take.

That answer was wrong, so we weighed four mends, and built the last.

| Option | What it costs |
|---|---|
| The joiner restates that `Replaced` from the order's turn | The shrink's answer then depends on an earlier answer of its block, and nothing in it says so. A gateway that began to watch the account between the two, or a stream that resumes there, would give another answer than the archive does. One request must have one answer |
| The shrink's answer takes the fills, as under rules 6 | Whole answers again tell trades out of order |
| Every replace of a held order loses its turn, as under rules 5 | A shard must again know whether an order is held, which is the parking that we had just removed |
| A shrink of a held order says `Held`, and gets an update at the close with the final id and size | An update for each such shrink. Each answer still follows from its own updates |

We had expected that "held" would have to mean "may be held", since a shard accepts a shrink before the books have spoken. But it encodes afterwards, and then knows. So the exchange is unchanged: the machine notes each `Replaced` that repeats a held id, and reads the remainder off the events of that order's turn.
Those updates follow all the turns, because the serial matcher and the runs would else have to agree on their places among the makers' updates. The new size is a field of `Turn` and no second `Replaced`, which the records would have shown as a second change.
An order that its turn has filled is told as `Replaced` with no lots, and not as `Gone`, since the shrink did limit its fills.

## The result

These ran in pairs, with both changes and with markets matched side by side.

| Run | Ordinary | Post-only | Ratio of the paths | Ratio of CPU time for an operation |
|---|---|---|---|---|
| 1 | 50.3 | 48.0 | 0.95 | 1.02 |
| 2 | 51.9 | 51.6 | 0.99 | 1.08 |
| 3 | 52.1 | 54.8 | 1.05 | 1.09 |

We then tried a mix that we had not tuned to: 2 million operations a second from 2,000 makers, 56% replaces, 1% crossing orders, a fifth of the depth and five times the volatility. Post-only quotes went from 156.8 ms to 37.1, with the same hash, and ordinary ones from 104.6 to 37.6. The new build also has the shards' encoding and matching side by side.

The hot market's filing, on one thread, is now the largest serial part.

## Tests

Two tests count parked operations. The random test of the stages caught each of seven planted omissions: of a replace's live order, of its place in the same piece, of unknown names, of stated prices, and a witness that a tag, a ladder or a doom removes.
An eighth, a program's order that its owner cancels, passed every test, and now has its own.
