# What a socket costs, and why `peak-web` still collapses

## The problem

[On the poll loops](sockets-on-the-poll-loops.md), a signed action cost 0.89 of what it had, and 0.64 with one logon. The goals are 0.55 and 0.3. `peak-web` with one logon
had a p99 of 8 s, where the goal is within 15 ms of `peak`. **All three are still missed.**

Figures are of builds without link-time optimisation on a 32-thread EPYC, with `spins_per_us = 111`, unless they name another host. The old build was not run again. It took 171 to 181 µs an action on such a host.

## Which queue grows

Each thread's `schedstat` was read in the second half of runs of 15 s. These are cores that ran, and cores that were waited for, in the last run of the next table.

| Threads | Ran | Waited |
|---|---|---|
| The gateways' loops | 5.5 | 8.5 |
| The generator's load threads | 4.6 | 10.2 |
| The five matching threads | 1.9 | 2.1 |
| Planners | 7.4 | 24.8 |
| The whole machine | 29.1 | |

The machine is full, so a loop gets two fifths of the time that it asks for. The generator reads at most 270 ms late, so the seconds are not its own. Half of its time is the kernel's, mostly in sending.
We suspected the books, but they already come at a quarter of their rate, and a run without any still had a p99 of 5.5 s.

The median is a few hundred milliseconds, so the seconds are a few sockets'. The largest bot sends about 13,400 actions a second on one. By itself such a socket costs its loop 38 µs an action
(on a loaded Xeon), which is half a core, and so more than its whole loop gets here. A socket with a backlog is also read for only 2 ms of a round, however long rounds become.
We did not record waits by socket, but giving such sockets as much time as the rest of the round took does move the tail:

| Time for sockets with a backlog | Order p50, ms | Order p99, ms | Taken by the host, s |
|---|---|---|---|
| As much as the rest of the round | 293, 356 | 4,918, 4,460 | 2.1, 0.1 |
| 2 ms a round | 388, 184 | 8,110, 6,431 | 34.6, 2.7 |

In the quiet runs the others paid for that, with a median of up to twice as much, and one run refused 2,358 operations. A flood is to harm only its own socket, so the 2 ms stay.
[The patch](what-a-socket-costs-floods.patch) has the other rule. The guide tells such a maker to use a socket for each wallet, which the generator does not do.

## Where an action's time goes

This is one gateway with 2,000 bots over TLS, with one logon, 15,000 actions a second and every book. It took 105 µs an action before the changes below, and a profile divides that about so.

| Part | µs |
|---|---|
| The loops' system calls and wake-ups, mostly writes of books | 33 |
| TLS | 8 |
| Reading, hashing and passing on an action | 15 |
| Its answer and its two feeds | 14 |
| The shard, and the rest of the loops | 13 |
| The links to the replicas, and making the books | 22 |

The first two rows and the last make 63 µs, which is above the goal of 53. So with every book, no faster handling of an action can meet it. They shrink only at a higher rate, where books give way
and each wake-up serves more actions.

## What was changed

| Change | What it spares |
|---|---|
| One follower for a socket and an account | For a bot's two feeds, one of two connections to the shard, copies and decodings of each update. It replaces the channel by which orders waited for fills, and the futures that moved between threads |
| A plain action begins and is answered without a boxed future, and hex is read in place | Five allocations |
| A socket foresees which of its wallets signs next | The recovery of every action of a maker with several wallets. A test counts none once the tables exist |

**Together they made no difference that we could measure in the whole gateway,** and none was timed alone. The loops' own code took 0.77 cores against 0.81, in one run each. We had expected a fifth.
The follower stays because it is simpler, and the others because they only remove work. Each row here is one run, two of which shared the host.

| Bots, and actions a second | µs an action | Of the old | Order p99, ms | Books |
|---|---|---|---|---|
| 2,000 and 15,000, signed | 154 | 0.87 | 106 | All |
| 2,000 and 15,000, one logon | 107 | 0.60 | 107 | All |
| 4,000 and 30,000, signed | 125 | 0.70 | 111 | Giving way |
| 6,000 and 45,000, one logon | 62 | 0.35 | 112 | Giving way |

The goals are for the highest rate that stays within 10 ms of native clients, who wait about 106 ms. The last two rows are within that. Higher rates were not tried.

A signature adds 47 µs on average. In a profile of 12 s, checks by table took about four sevenths of that, and recoveries the rest, since small bots earn no table in so short a run. Most of a check by table is
libsecp256k1's addition in constant time, for which it offers no public faster form. That is the next thing to cut, and it needs curve arithmetic of our own.

## Reads and feeds

These were timed on a Xeon with a load of about 70, with 40 markets and no other traffic. They are medians in ms, or for feeds one time until the snapshot's end.

| Read | Small | Large |
|---|---|---|
| `meta`, `metaAndAssetCtxs`, `allMids`, `l2Book` | 2 to 3 | |
| `clearinghouseState`, `userFees`, `activeAssetData` | 4 to 8 | 5 to 8 |
| `userFills` of 2 fills, and of a full page | 3 | 22 |
| `orderStatus` of an unknown order | 4 | 19 |
| `portfolio`, with 2 fills and with 5,000 | 28 | 121 |
| `openOrders` of 10,000 and 20,000 | 112 | 217 |
| `historicalOrders` of the same | 105 | 266 |
| The snapshot of `orderUpdates`, of the same | 84 | 298 |

Lists of orders take about 10 µs a row. The worst case was [a burst of them at a new gateway](bugs/first-reads-of-a-large-account-held-up-others.md), which is mended.

## Crowds

In one run of `mass-reconnect`, bystanders had a p99 of 684 ms against the goal of 200, while the host took 7.6 s. The machine had 29 cores busy, and the loops waited 1.4 times as long as they ran.
Runs of `stampede` and `crowd` fell on a host that took half of the processors' time, and tell nothing.
