# Reading from and writing to 40,000 connections

## The problem

At peak, 315,000 requests a second arrive over 40,000 connections, and at each close about 10,000
of them need a write. A write on loopback costs 9 to 13 µs here, because it includes the receiver's
side of TCP. That is about 100 ms of CPU at every close. The goal for order p99 is 115 ms, of which
the cadence takes 99.

## The design

Connections are dealt to shards, each a thread with its own `mio` poll. A shard sorts a block's items
by stream as they arrive. At the close it copies each stream's frames to its followers, and writes
once to each connection.

All runs below are `peak.toml` with `calls_per_s = 0`, on one 32-core machine with four gateways,
one run to a row.

## The order of writes

The first guess was that the fan-out adds its whole length to p99, and so needs many threads. It
does not. The slowest 1% are the orders that arrived in a block's first millisecond. One that arrived
20 ms into the block can be written 20 ms after the close and still wait no longer than they did.
So a shard writes in the order of each stream's first item in the block, which costs nothing to keep.

The reverse order is in dd6b581, behind `X_LIFO`. 7 s runs on a busy machine:

| Threads a gateway | Fan-out, median | p99, oldest first | p99, newest first |
|---|---|---|---|
| 1 | 23 ms | 110.5 ms | 131.8 ms |
| 2 | 13 ms | 110.3 ms | 122.5 ms |

## Threads

12 s runs on a quiet machine, at bc6c2f8:

| `--threads` | Fan-out, median | Order p50 | Order p99 | Cores, all gateways |
|---|---|---|---|---|
| 1 | 30 ms | 67.0 ms | 110.4 ms | 2.8 |
| 2 | 16 ms | 62.3 ms | 108.6 ms | 3.4 |
| 4 | 9 ms | 61.0 ms | 110.0 ms | 4.2 |

The default was 4 and is now 2. More threads buy a little of the median and nothing of the tail, and
they all wake at the moment when the matching threads start to settle.

## Gathering

A busy shard naps until a millisecond after its round began, so that one round reads many sockets and
no packet has to wake it. A block's close ends the nap. With four threads, as above:

| `--gather-us` | Order p99 | Cores: gateways | load | whole machine |
|---|---|---|---|---|
| 0 | 107.5 ms | 8.0 | 6.2 | 20.4 |
| 1000 | 110.0 ms | 4.2 | 5.1 | 14.3 |

Without the nap the tail is 2.5 ms better, for six more cores. With full slow blocks those cores are
not there, so the nap stays. A gateway with a machine to itself can turn it off.

## Congestion control

The test machines' TCP uses BBR. On loopback, setting Reno on the sockets (`X_NODE` and `X_CLIENT` in
dd6b581) gave 109.3 ms on links between nodes and 109.8 ms on all, against 110.9 ms. That is within
the noise, and the matter seemed closed.

It was not. On twelve virtual machines (five replicas, four gateways, three for load, TLS throughout),
40,000 connections were more packets than the network would carry, and some were lost. Whole groups of
connections then stalled for up to 12 s, although the gateways had their answers ready with a p99 of 115 to
145 ms. `peak.toml` with its calls, 15 s a run:

| Connections | Congestion control | Order p99 | Segments that one load machine sent again |
|---|---|---|---|
| 40,000 | BBR | 7,086, 3,702 and 7,578 ms | 148,000 in the last |
| 40,000 | CUBIC, between nodes too | 860 and 785 ms | 68,000 in the last |
| 40,000 | Reno on clients' connections | 237 ms | 15,000 |
| 4,000 | BBR | 137 ms | 22 |

The first two BBR runs and the first CUBIC run were of a build some minutes older. Gateways and the client
library now choose Reno, which Linux lets any user do. That rests on one run of Reno, and why BBR does so
badly here was not established. An earlier run on the same machines reached 140 ms with BBR, so how much the
network loses varies too.

## 100,000 connections

`crowd.toml` spreads the same rate over 100,000 connections, so fewer requests share a socket call, and
1,200 watchers each get the hot market's 17,000 trades a second. Its goal is an order p99 of 150 ms.

All runs here are 15 s of it on 32-core EPYC virtual machines whose hosts had other tenants. They are noisy. On
each fresh machine the first run was the worst, and one build gave from 217 to 592 ms. Cores are steadier than waits.

| Change | Why |
|---|---|
| A block's trades of one market go in one frame | Five bytes a trade instead of about 17, and a reader can check their numbers without decoding them |
| Markets' streams are written after acknowledgements | The hot market's first trade is early in every block, so its watchers were written before nearly all makers |
| A bit for each followed stream | Most of the feed is for other shards, and a miss in the table of channels was a cache miss too. Not measured alone |
| Seven gateways instead of ten in the benchmark | Each takes the whole feed twice and keeps 128 MiB of it. Six can still hold everyone |
| Reads between a block's writes | See below |

On one machine, in this order. *After* is 3cb41ee with reads between writes, and checkers at nice 10.

| Run | Order p99, ms | Calls that slipped | Gateways: cores, GB | Load: cores, GB | Busy cores |
|---|---|---|---|---|---|
| `crowd`, after | 310 | 3,274 | 6.9, 3.0 | 7.7, 3.6 | 28.2 |
| `crowd`, before (92cc25f) | 806 | 184,412 | 7.0, 4.9 | 10.4, 5.3 | 30.1 |
| `crowd`, after | 225 | 0 | 6.6, 3.0 | 7.3, 3.3 | 27.4 |
| `peak`, before | 116.5 | 0 | 3.9, 1.7 | 5.0, 1.3 | 21.7 |
| `peak`, after | 114.5 | 0 | 3.8, 1.7 | 4.5, 1.5 | 19.7 |

The goal is not met. Most of the saving is the load generator's.

### Reads between writes

A fan-out took 35 ms at the median and 90 to 140 at p99, and a shard read nothing meanwhile. So a request could miss
its block while it lay in the gateway's socket, and a p99 just over 200 ms looked like exactly that. A shard now reads
after every 256 writes. The guess was mostly wrong: 225 ms is no better than the 227 of a quiet run before, and the
median second gained only about 15 ms, which is within the noise. The fan-out itself now takes 41 ms. It stays because it
bounds how long a request lies unread.

### Options that changed little

One run each, at 56b756b. The same machine gave 505 and 217 ms with no option, before and after these.

| Option | Order p99, ms | Gateways' cores |
|---|---|---|
| `--gather-us 3000` | 281 | 6.1 |
| `--feeds 1` | 217 | 6.2 |
| `--threads 4`, with 32 load threads | 272 | 7.0 |

### Priorities

The first second, which has no slow block, gives 110 ms. In the others, threads queue for cores while the planners
run, although four or five cores are idle over the whole second. So planners, archivists, checkpointers and the
load's checkers were given other priorities from outside, at 3cb41ee. One machine, one run to a row:

| Their priority | Order p99, ms | Calls that slipped, of 225,000 |
|---|---|---|
| As built, nice 5 and 10 | 227 | 0 |
| Nice 19 | 202 | 0 |
| `SCHED_IDLE` | 203 | 150,000 |
| `SCHED_IDLE`, with 24 load threads and 3 threads a gateway | 189 | 199,000 |

With `SCHED_IDLE` the plans were late, and settling took up to ten times as long. A second run of nice 19, with reads between writes,
gave 235 ms and 176,000 slipped calls. So none of these is a cure.

## Where it stops

A gateway's CPU goes mostly to socket calls, one read for each request and one write for each connection
and block. In `crowd` the kernel took 5.2 of the shards' 6.4 cores, and 5.5 of the load threads' 8.1. In a profile of
a seventh of that load, a write took about 12 µs. Nine tenths of it was inside `tcp_sendmsg`, spread thinly over
functions that are the first to touch some part of either socket. `io_uring` could save at most the other tenth of a write, and
was not built. Routing each update to its shard once was not built either: all of a shard's own code is 1.2 cores. More
gateways on more machines are the cure.
