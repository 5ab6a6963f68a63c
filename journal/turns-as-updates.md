# A held order's turn is an update of its own

## The problem

With no fault, an account was told of a later trade before an earlier one, which breaks the promise that fills come in order. A script that has Bob's bid hit 8 ms before his own taker arrives shows it.
Rules 5 and 6 [put a held order's fills into its answer](holding-orders.md), whose number was taken on arrival.

The same design also limits speed. An account's updates wait in the engine from its first held order to the close, one thread joins them, and positions are booked a second time in the order in which they are told.
Shards cannot encode their own accounts' updates, and markets cannot match side by side, while that is so.

Clients want three things: an answer with its fills, each fill once, and fills in the order of their trades. No single stream has all three. If one request has a quote and a taker, and the quote fills first, its answer must come both before that fill and after it.

## The options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| Number the answer at the close | It works only for requests that have nothing but takers. The rest need a second mechanism, and a session's answers would pass each other |
| Keep the fills in the answer unless an earlier fill is in the way | Old clients would see today's bytes nearly always. But the engine keeps all its waiting, and the rare case still needs everything below, where it would seldom be tested |
| Have gateways rewrite the stream in that way for version 5, and offer the plain one as version 6 | A client that resumes in mid-block needs the gateway to read that block backwards, and one number would name different items for different readers |
| Hold a quote that follows its account's taker | A maker that takes would lose its quotes for the block |
| Tell the turns apart, and leave the joining to clients | Every client of 0.6.0 would read that its immediate order filled nothing |
| **Tell the turns apart, and give the sender a joined copy** | Chosen. There is one stream for everybody, and `Answered` already existed for answers that come outside it |

## What it breaks

A connection that follows its account now gets `Answered` and then the items. The Rust client of 0.6.0 takes the first as its acknowledgement and the others as its stream, so it needs no change. Nor do HTTP clients.
A client of one's own that books the fills of `Answered` as well as those of its items counts them twice. Sending the copy afterwards, with the request's name taken off the item, would have spared those that go by item numbers. But the Rust client concludes from an unnamed item that its request never ran.

At first, a session that takes only answers could still hear of a later trade first, in one case. It sends two held orders in one market, and then makes the first smaller within that block. The smaller order [keeps its turn](bugs/smaller-held-order-loses-its-turn.md), and its fills are in the replace's answer.
Rules 6 had that order too, but restated each `position` to follow it. Now `position` is the true one after that trade. An independent test met the case in 15 of 1,437 fills, under a load that is made to provoke it.
Giving those fills to the first answer would have the replace's answer tell of open lots that are gone. Taking the turn away would put an entry behind its own exit again.
We later [chose the first of those](fences.md#a-shrink-keeps-its-id), since a shard can then accept every shrink.

## Smaller choices

| Question | Choice | Why |
|---|---|---|
| When is an immediate order told as placed? | At its turn | Clients reuse one id for such orders, so two would be live at once. A fill-or-kill order is still rejected, and not placed and removed |
| A later order rests under that id | The immediate one is rejected | Its `Removed` would seem to end the other. Refusing the later order would need a name for every held one |
| And any other held order? | On arrival | It can be cancelled or replaced before its turn. If its turn rejects it, the stream removes it, and only the joined answer says `Rejected` |
| Does an order that was cancelled have a turn? | Yes, an empty one | `Held` then counts the turns exactly, so a page of history that ends early is known to lack some |
| What does `Turn` name? | The request, and not the answer's number | The records name the key and the request behind a taker's fill |
| Where are resends joined? | In the archive's reader | It has the whole block |

Nothing in `Turn` depends on the order of turns between markets or accounts, and the digest of fills is a sum. So shards can later encode turns themselves without a change to the feed.
The waiting, the joining and the second booking remain only to replay rules 5 and 6.

## Figures

Both rules ran in turns in one test build, with its assertions, on 32 shared cores at a load average of about 100. So only large differences would show. `peak` at its full size was not run on a cluster.

| | Rules 6 | Rules 7 |
|---|---|---|
| `alone scenarios/peak.toml --no-calls --seconds 6 --threads 3`: ms of CPU for orders and closes | 3,691; 3,528; 3,351 | 3,303; 3,016; 3,484 |
| The same, for encoding | 297; 272; 281 | 328; 314; 363 |
| Five replicas at 30,000 operations a second: order p99 in ms | 246; 177; 131 | 212; 155; 125 |
| The same, in cores of the gateways | 0.7; 0.8; 0.9 | 0.7; 0.8; 0.9 |

Encoding first cost 38% more than under rules 6, since each envelope allocated several times. Writing envelopes from a buffer that is kept brought that to 18%, with the same bytes.
