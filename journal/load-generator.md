# A load generator that shares the machine

## The problem

The goal for the order p99 is 115 ms, of which the block cadence takes 99. The generator runs on the
same 32 cores as five replicas and their gateways. So whatever it adds, by sending late, reading late
or taking a core at the wrong moment, comes out of 16 ms. It must also hold 100,000 connections,
offer 2,000,000 operations a second, and check every answer.

## What was decided by reasoning

**A poll loop on each thread, over the client's IO-free session.** The async client would cost a task
and a timer for each connection, and its scheduler's delay could not be told from the venue's.

**One random stream and one Poisson process for each maker.** One stream for each thread is slightly
cheaper, but the load would then depend on the number of cores. Calls cannot be split that way,
because bots go round the holders in turn. Every thread draws all 15,000 a second and keeps its own.
A test runs one scenario in one part and in two, and gets the same counts.

**No memory for a preloaded order.** A cancel needs a random uncancelled order of one maker and
market, and a replace needs its side and size. Lists of ids would take 520 MB for 130 million orders,
and sides and sizes 130 MB more. Instead an id is a count within the maker and market, side and size
are a hash of the id, and preloaded orders leave in the order of a fixed permutation. Two counters say
which remain. The orders are independent draws, so a fixed permutation is as random as a fresh one.

**An empty venue only.** Money can be added up only if the run knows every account. It also means
that the command cannot be pointed at a venue in use.

## What was measured

### When to decode

The first version read a batch of sockets, decoded and checked 8 KiB, and read again. An answer's
time was already taken at the read, so checking looked harmless. It was not: all answers come just
after the close, when the gateways need every core that they can get, and the checker took them.
Now bytes are copied out at once and decoded 20 ms later, when the machine is quiet.

`peak` for 10 s, three alternating runs on an otherwise idle 32-core AMD EPYC machine:

| | Order p99, ms | Sent late, p99, ms |
|---|---|---|
| Decode at once (56dc68e) | 166.9, 143.3, 154.9 | 13.2, 11.1, 14.5 |
| Decode 20 ms later (2c7c77a) | 137.7, 131.2, 145.9 | 6.8, 8.4, 7.7 |

### How finely to sleep

A request that is sent a millisecond late can miss its block, so lateness counts in full. `epoll`
waits in whole milliseconds, and the first version therefore slept 150 µs at a time (8724190). That
was the wrong guess. Sixteen threads that each wake 5,000 times a second get in everyone's way,
their own included.

`crowd` without calls for 6 s, two alternating runs on a 32-core Xeon machine with other work at
idle priority:

| Wake every | Order p99, ms | Sent late, p50 and p99, ms | Generator's cores |
|---|---|---|---|
| 150 µs | 119.3, 125.5 | 0.2; 8.1, 12.1 | 8.5, 8.6 |
| 1 ms | 113.3, 117.6 | 0.4; 6.0, 8.3 | 7.8, 8.1 |

Sending coarsely in the middle of a block and finely before its close would be cheaper still. It was
not built: it would hand the gateways tidier traffic than real makers send.

### Watchers

`crowd` cost the generator 8 cores, against 3.5 for `peak` at the same rate. The guess was the
sockets. The profile put 58% in user code: 1,200 watchers of the hot market each decode and check
the same trades. Now the checker sees each trade once on each thread, and other copies are compared
with that one. Each watcher still decoded its own bytes, which took 2.6 cores.

Trades now come [in runs](gateway-fan-out.md#100000-connections). A watcher checks each run's first number against its
own cursor. If the run's block and bytes equal those of one that its thread has decoded, there is nothing more to learn
from it. Any other run is decoded, and compared trade by trade as before.

### A thread for the checker

In `crowd`, requests were sent 200 to 500 ms late at p99, by threads that used half a core each. They spent the other half
waiting for one. Checking is the only part of their work that can wait, so it moved to a thread of low priority, behind a
queue that holds several seconds. That took 0.8 of 7.2 cores off the sending threads. It saves no CPU, and its effect on
the tail was not measured alone.

These were tried too, in 15 s runs of `crowd` at 56b756b on one noisy 32-core machine:

| | Order p99, ms | Sent late, p99, ms | Sending threads' cores |
|---|---|---|---|
| 16 threads, which nap 0.5 ms after reading so that not every answer wakes them | 592, 505, 217 | 301, 260, 43 | 6.5, 6.4, 6.4 |
| The same without the nap (`X_NONAP`) | 332 | 91 | 6.6 |
| 32 threads, with the nap | 443 | 28 | 7.2 |

The nap saved next to nothing and adds to every wait, so it was dropped. More threads send sooner, but take the
time from the gateways.

## What it costs

| Load | Generator's cores | Sent late, p50 and p99, ms |
|---|---|---|
| `peak` | 3.6 | 0.2, 5.2 |
| `headroom` | 3.2 | 0.2, 19.9 |
| 6,000,000 operations/s in batches of 100 (`overload`) | 3.7 | 0.2, 11.3 |

These are from the Xeon machine, before the last two changes. The cost follows requests and not
operations, because most of it is the kernel's loopback TCP, of which the sender pays for both ends.
The late tail is time spent waiting for a core, and is part of every reported wait.

## A busy machine

The first full-size run gave a p99 of 1,468 ms. The cluster and its load had got 11 cores, because
compilers had the rest. Nothing in the report said so, apart from a lateness of 722 ms. It now gives
each process's cores beside the whole machine's.

## Bursts

Threads were counted for a scenario's mean rate, so each burst filled them, and the wait that they added was reported as the venue's.
They are now counted for the highest burst, one for each 25,000 requests a second. The requests and their times are the same.
Slowing the schedule when the generator lags was rejected: it hides the very waits that a burst causes.

`surges`, in two pairs of single runs on a 32-core EPYC that also ran the venue. The first pair's larger count was 21:

| Threads | Sent late, p50 and p99, ms | Read late, p99, ms |
|---|---|---|
| 9, for the mean | 6.6, 230; 9.0, 316 | 151; 95 |
| For the highest burst | 0.6, 71; 0.9, 85 | 10.8; 13 |

That is still late, since the machine has no core free in a burst. So a run now measures how long an answer can have lain unread, as well
as how late it sent, and its last line says when either passes 10 ms at p99. `peak` is at that edge on this machine: 7 to 14 ms
sending, and 9 to 15 reading. Give the load its own machines for a figure that is the venue's alone. `stampede` and `panic` were not measured.

## The floor

The null venue has the real connections, TLS and requests, and answers each at the next tenth of a second. It shows what the generator,
the kernel and the cadence cost with no venue behind them. `peak` against it, in one run on the same machine, gave a p99 of 100.5 ms and
a p99.9 of 103.1, on 6.1 cores. It sent 3.1 ms late at p99, and read 6.2 late.
