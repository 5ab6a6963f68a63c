# WebSockets on the poll loops

## The problem

A signed action cost a gateway 170 to 180 µs over TLS, against about 30 for a native request. It was read by one task, passed to a shard on another thread, and
answered by a third. Its order's update and its fill each had a task too, and often a write of their own. [`peak-web`](peak-on-sockets.md) collapsed on one host.

## The design

A socket now lives on the loop whose shard takes its requests. The loop knows it only as a `Codec`, which turns bytes into calls of a `Handle` and results into bytes.
The loop decides whose turn it is, bounds each turn, pings, and ends clients that stall or fall silent. The HTTP runtime's shard became one more loop, without sockets.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Whose threads | The native clients' | Loops of their own would shield native clients, but each loop scans the whole feed and has a window of its own, even where no bot connects |
| How a codec reaches the shard | The channels of `Handle`, now within one thread | A prototype called the shard directly, and was about a quarter cheaper. But it had a second, plain copy of the checks and of the feeds, and no leases or limits |
| Where a subscription runs | One future that moves. It reads its snapshot on the runtime, and goes back there for any batch of over 512 events | Wording everything on the loop would let one cancel-all of a large account hold up every other client |
| Where a signature is checked | On the loop for a round's first 3 ms, and then in the fair queue | If the loop checked whatever it read, a backlog would hide in the kernel's buffers, and neither cancels nor small callers would go first |
| Order of answers | A heap by each socket's oldest request, and 8 ms of its requests a turn | In the prototype, turns by socket gave a p99 of 124 ms against 110 |
| When books give way | From 60% of the loops' time, down to 30% | By the busiest loop, one flood would slow everybody's books |

Two things were nearly missed. A loop's shard can be ahead of the one that watches a token, so it could have told of a block after the token's revocation. Each socket that follows an
account therefore watches its token on its own loop too. And a planned stop sent away every connection of a shard, which now includes a socket's unanswered actions. It leaves those alone.

A wallet's leases stay apart from a native session's. They are renewed by other requests, since each action has a session of its own.

## What it gains

**The goals are missed.** They were 0.55 of the old cost for a signed action, 0.3 with one logon, and `peak-web` within 15 ms of `peak`.

Builds without link-time optimisation took turns on an idle 32-thread EPYC. The old one is `8ce53072`. One gateway served 2,000 bots over TLS, which sent 15,000 actions a second for 10 s and
followed five books each. The new build's two runs went side by side. The host took at most 0.3 s of a run.

| Build | The gateway's µs for an action | Of the old | Order p99, ms | Books read, thousands |
|---|---|---|---|---|
| Old | 171, 181, 180 | 1 | 109, 109, 109 | 817, 817, 816 |
| Loops, with books giving way | 152, 163, 161 | 0.89 | 108, 108, 107 | 236, 232, 462 |
| Loops and one logon, with every book | 111, 120, 115 | 0.64 | 106, 108, 107 | 817, 821, 817 |

So the second row owes a part of its gain to fewer books, and the loops were not timed by themselves. In the prototype they alone gave 0.8, one logon alone 0.63, and slower books alone 0.8. We had expected 0.6
for the second row. In the third, the loops stayed under 60% busy, so books did not give way, as the goal of 0.3 assumes.

`peak-web` with one logon still collapses where everything shares those 32 threads. Runs were 15 s long, with `spins_per_us = 111`, and nothing was refused or wrong.

| Run | Order p99, ms | Calls' p99, s | Gateways' cores | All cores | Taken by the host, s |
|---|---|---|---|---|---|
| `peak`, old | 159, 131, 167 | 2.2, 2.2, 2.2 | 4.4, 4.5, 4.6 | 27, 26, 27 | 1.1, 3.0, 3.1 |
| `peak-web` with one logon, new | 9,119, 7,624, 7,962 | 12.8, 9.6, 12.5 | 7.0, 7.5, 7.6 | 29, 29, 28 | 8.7, 6.6, 12.0 |

The gateways used to take over 11 cores there. But `peak` leaves about two free, and they and the generator still need four or five more. These runs came before planners gave way to other threads.

## What binds

In a profile with one logon, the loops take 78% of the gateway, and the links and the reads of books the rest. No function has over 5%. The loops' part is
16 points of kernel, 13 of allocating and copying, 7 of JSON, 8 of futures and channels, 4 of TLS and 4 of decoding updates. With 2,000 bots, a socket is touched a few times a second, so
nearly every step misses the cache. One bot that sends all 15,000 actions a second costs 40 µs for each, where a thousand bots cost 107 on the same busy host.

So the next gain needs fewer objects for each action, and not faster code. An update is decoded four times: by the shard, for its answer, and by each of two feeds.
One follower for each socket and account would spare two of those, and two channels.

An unanswered action also keeps over 2 KB, in copies of itself. A build that boxes it once took 41, 46 and 44 µs for the one bot, in turns with 52 and 50. That build had other changes too. In the third run of
the earlier build, on a host with several times more work than cores, the gateway got a quarter of a core and the bot waited 25 s. One socket cannot use more than one loop.

## Native clients

Two changes came with this. A short read now counts as having emptied a TLS socket, which spares a read for each request. The prototype measured 8% for that.
And handshakes and logons get 1 ms of a round, or half of what the others took. With four steps a round, which is about the same, the prototype's longest round
fell from 137 to 306 ms to 23 when 5,000 clients returned. Tests count both, but neither was timed again.
