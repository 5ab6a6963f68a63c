# Streams of marks and of every order

## The problem

A maker could not tell how much was queued ahead of its order, since the book's stream has only each level's total. A native
client could get the marks only by asking for them, or by following the venue's own account and decoding its events.

## The choices

**Who makes the stream.** Four places were considered.

| Place | Why not, or why |
|---|---|
| The engine, as a stream of the block's output | Every venue would pay for it in matching, digests and the archive, with or without subscribers |
| The engine, giving the queue of each changed level | The same, and a deep level is sent again for every change |
| A replica's publisher | One replica's word is not enough, so it would need a digest of its own |
| A gateway, from the accounts' updates | Chosen. They are vouched for already, and they tell of every change to an order |

The price is that such a gateway takes the whole feed while anybody watches orders there. The marks need only the venue's own
account. Asking the query `Marks` at every block was rejected, as it runs on the matching thread.

**No cursors.** Nothing is archived, so a client that reconnects gets a new snapshot. Its book is right at every block that it
is told of, but it misses the blocks in between. Each block is netted into one item, which also hides which replace belongs to
which order.

**The snapshot comes in pages.** A book of a million orders would stop the matching thread for too long. Each page is of its own
block, and the gateway applies the events in between. Pages go by account and then by id. In the order of prices, a replace
could move an order that is not known yet to a page that has been read. All watches that begin on a loop share one census, and
later subscribers get their snapshot from the gateway.

**The book checks itself.** At every block its changes must add up to the venue's own changed levels, or else it begins again.
That check also settles the one thing that events do not tell: whether a fired trigger has come to rest, or was held up and
waits again. If two at one price differ in that, the gateway does not guess. It takes a new snapshot. A new event would have
removed the case, but every client would have had to learn it.

## Cost

`time_a_million_events_a_second` in `gateway-core`'s tests feeds one loop blocks of 100,000 events in 250 markets. These are
wall times of the test profile on an overloaded machine, without sockets or TLS, so take them as rough.

| Subscribers | Markets that each watches | Time a block | Bytes a block |
|---|---|---|---|
| 0 | 0 | 3 ms | 0 |
| 1 | 1 | 29 ms | 2 kB |
| 100 | 1 | 38 ms | 235 kB |
| 100 | 20 | 36 ms | 4.7 MB |
| 100 | 250 | 106 ms | 59 MB |

At ten blocks a second, a core serves 100 subscribers of 20 such markets, but not of all 250. Most of the time goes into
decoding the feed. A loop does about a quarter of a millisecond of that between two polls of its sockets.

## How it is checked

Every differential history under rules 7 rebuilds its books through small pages, and compares them with the engine's after each
block. Only the case above may start afresh. In the simulator, clients watch through the storms, and their books must equal
each other's and add up to the stream of levels.

## What is left

- Each loop that has a subscriber decodes the feed for itself.
- It has not been measured on a cluster, nor with a venue at its peak rate.
- The stream of marks does not say whether a mark is trusted.
