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

## Where it stops

A gateway's CPU goes mostly to socket calls, one read for each request and one write for each connection
and block. `crowd.toml` spreads the same rate over 100,000 connections, so fewer requests share a
call. Even without calls to programs, ten gateways of four threads took 8.2 cores and the load
generator 12.6, and the machine was full. More gateways on more machines are the cure. `io_uring`
would save the system calls but not the TCP work inside them, and was not built.
