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
