# A crash on separate machines

## The questions

On one 32-core machine, [a crash's first seconds want every core](what-orders-can-spare.md#what-binds-now), and planning falls 40,000 calls behind. No deployed venue shares its cores like that. Only more machines can answer these:

1. Do `panic`, `thin-panic` and `hot-programs` keep up with their calls when each replica has 8 cores of its own, and what do orders then wait?
2. Has the ceiling of `climb` moved from [1.5 million operations a second](separate-machines.md)?

## The machines

Five replicas had 8 cores each, and eight gateways and eight load machines had 4. They were virtual, and the first replica's was an AMD EPYC of family 25. The build was `33ecfef3`, with `spins_per_us = 111`. Each scenario ran once.

**The hosts were too busy for any order p99 to count.** The null venue's was 363 ms. We replaced the two worst machines, and it was then 974 ms. Replicas lost 13 to 188 s of processor time in a run, and gateways 6 to 183 s.
A first series founded no venue, because it reused one cluster file, which `--create` rightly refuses. Each run needs its own `kestrel init`.

## The runs

| Scenario | Order p50 and p99, ms | Call p50 and p99, s | Refused | Windows | A typical settling, ms |
|---|---|---|---|---|---|
| The null venue | 66, 974 | | None | | |
| `peak` | 109, 385 | 1.7, 2.5 | None | 27 done, 2 timeout, 1 unplanned | 40 to 62 |
| `panic` | 118, 370 | 2.7, 5.1 | None | 12 done, 14 timeout, 4 unplanned | 60 to 83 |
| `hot-programs` | 121, 986 | 2.3, 3.7 | None | 13 done, 16 timeout, 1 unplanned | 84 to 109 |
| `thin-panic` | 118, 436 | 6.2, 9.4 | No operation, and 31% of calls | 8 done, 11 timeout, 10 ceded, 1 unplanned | 50 to 68 |
| `climb` | 391, 1,944 | 2.1, 3.3 | Half of the operations | 24 done, 5 timeout, 3 unplanned | 31 to 46 |

No run broke a promise, left a request unanswered or had an election.

## What they show

- **With cores of their own, planners keep up, and settling binds.** Few windows ended for lack of plans, and many for lack of time. Calls still miss 2.5 s in all three hard scenarios, so more cores alone would not meet the goals.
- **`thin-panic` refused no operation,** and its worst second had 687 ms, even on these hosts.
- **`climb` shows no higher ceiling.** It refused from 1.5 million operations a second on, and acknowledged 1.0 to 2.2 million after that. A typical block waited 35 ms for the matching thread. We cannot say how much of that the hosts caused.

## The release's questions

The first series had no valid floor, and ran no fault and no bot. One machine cannot answer these:

1. What do `peak`, `panic` and `climb` give on the released code, beside a null venue that is near 100 ms?
2. Do 60 cores of gateways carry `all-web`, with every signature checked? One machine has only 32 in all.
3. At peak load across three sites, what do the loss of the leader's site and a limping leader cost, and does every promise hold?

The build was `daf577a9`, with `spins_per_us = 111`. Five replicas had 8 cores each, ten gateways 6, and eight load machines 4. All were virtual AMD EPYCs of family 26.
The replicas were in three sites with no added delay, and a round trip took about 2 ms. Five machines that lost over a tenth of their time were replaced between runs. "Taken" is the most processor time that the host took from one machine, set-up included.

| Run, in order | Order p50, p99 and worst, ms | Call p99, s | Refused | Taken, s |
|---|---|---|---|---|
| The null venue | p99 108 | | | 40 |
| `peak` | 84, 168, 299 | 2.1 | None | 89 |
| The null venue | p99 147 | | | 58 |
| `peak` | 92, 168, 397 | 2.2 | None | 52 |
| `peak`, with both replicas of the leader's site killed for 10 s | 87, 217, 906 | 2.4 | None | 50 |
| `peak`, with the leader stopped for 30 ms in every 50 | 88, 196, 344 | 3.5 | None | 69 |
| The null venue | p99 109 | | | 16 |
| `panic` | 91, 209, 421 | 3.3 | None | 42 |
| `climb` | 235, 5,340, 7,496 | 16.8 | 49% of operations | 56 |
| `thin-panic` | 103, 316, 429 | 8.3 | No operation. 29% of calls, for lack of margin | 192 |
| `hot-programs` | 81, 231, 720 | 2.8 | None | 90 |
| `all-web` | 424, 39,670, 42,271 | 3.0 | 1.8% of operations | 452 |

The benchmark checked its promises in each run, and none broke. But our own time limit cut off the closing checks of `all-web`, which the report counts as a violation, so its accounts were not compared.
That limit also ended one `panic` and two `all-web` before they had a report. The second of those had acknowledged 161,000 to 220,000 operations a second.

- **`peak` is 20 to 60 ms above the null venue,** and its calls keep up. Its best seconds had a p99 of about 140 ms, with windows of 43 to 52 ms.
- **The loss of the leader's site** left no gap over 162 ms. Two seconds then had a p99 of 212 and 291 ms. Its replicas were level 7 and 10 s after they started. The worst second, of 601 ms, came while they caught up.
- **The limping leader** made way after 3 to 4 s, and no gap was over 154 ms. Each second's p99 was up to 248 ms meanwhile, and was back near 150 ms two seconds later.
- **`panic`** liquidated within 377 ms of each price, which meets that goal. Eleven of its windows ended for lack of time and four for lack of plans.
- **`climb` acknowledged everything up to 3 million operations a second,** where [an earlier release](separate-machines.md) carried 1.5 million within 200 ms. They were not run in turns. Each second's p99 was 166 to 583 ms up to 2.5 million, and up to 720 ms at 3.
- **Past that it fell to almost nothing for the last 8 s,** while 5 and 6 million were offered. The leader's matching thread was idle, and yet reached each boundary 300 to 650 ms late. Its archive took 86 ms for a typical block and 382 for the slowest.
  We infer that it was paused for its archive, which may be 80 blocks behind. That limit counts blocks and not work, so a pause is paid eight seconds after the load that caused it, and meanwhile the log is rationed. Counting bytes is the lead. Nobody has tried it.
- **`all-web` misses by far.** Each gateway used 5 of its 6 cores, and together they acknowledged about 210,000 operations a second. The rest waited for up to 42 s, while half of all orders took under 424 ms. So the largest makers' single sockets are the likely limit, which we did not confirm.
  The generator was up to 0.2 s late at p99, and the host took a fifth of one gateway. Calls, which are native, were hardly hurt.
