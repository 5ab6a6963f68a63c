# The staged engine on separate machines

## The questions

On one 32-core machine, five replicas, the gateways and the load take 24 cores at peak, and threads on an order's path wait for a core. That leaves three questions that only more machines can answer.

1. How far is `peak` from the null venue when no replica shares its cores, and do `hot-programs` and `panic` then keep up with their calls?
2. How high does `climb` go? Its load alone needs more cores than one machine has left.
3. Does a venue in three sites keep its promises at peak load when it loses the leader's site, gets it back, and then loses two replicas' power? One machine can neither carry that load through delaying relays nor drop unsynced writes.

## The machines

Five replicas had 8 cores each (AMD EPYC, family 26), and eight gateways and eight load machines had 4. They were virtual, and their traffic went through tunnels that use their own cores. The build was `c59e15a3`, with `spins_per_us = 81.8`.

The hosts were busy. In a minute's run most machines lost 5 to 30 s of processor time, and one gateway lost 33, 63 and 108 of its 256. We replaced it before the third `peak`, in which two replicas and another gateway lost 48 to 78 s.

## Speed

| Run, in order | Order median, p99 and p99.9, ms | Call p99, s |
|---|---|---|
| The null venue | 58, 109, 119 | |
| `peak` | 75, 190, 308 | 2.08 |
| `peak` on 0.4.0 | 84, 152, 188 | 4.08 |
| `peak` | 81, 412, 982 | 2.10 |
| `hot-programs` | 89, 995, 1,848 | 6.66 |
| `peak` | 92, 200, 262 | 5.80 |

`panic` did not finish in the 65 s that we gave it. No run broke a promise.

So the first question is not answered, and this build's p99 was worse than 0.4.0's one run. In the first `peak`, 20 of the 30 seconds had a p99 of 118 to 126 ms, where 0.4.0's seconds had 132 to 173. The bad seconds came in stretches,
while the replicas that we looked at finished 99% of blocks within 17 to 50 ms of the close. That points to a starved gateway. But we have no waits by gateway, so a fault of this build's gateways is not ruled out.

`climb` held 1.5 million operations a second at 147 to 179 ms, after one second of 276 ms in the step before. From 2 million on it refused the excess, and mostly acknowledged 1.4 to 2.1 million a second.
A block's matching then took 92 ms at the median, so the engine is the limit.

## Three sites

East and west had two replicas and four gateways each, 10 ms apart. North had one replica, 70 ms from both. The load was `peak`'s, for 150 s, from outside all three.

| Second | Fault | What followed |
|---|---|---|
| 36 | West, with the leader, is cut off from everything | East's clients are answered again. Some of west's wait 36 s |
| 56 | It comes back | Its replicas are level after 7 s. The last clients are answered at second 72 |
| 91 | Both of east's replicas, one of them the leader, lose power | No answer for 1.85 s, the run's longest gap. Waits are under 400 ms from second 96 |
| 105 | They start again | They are level after 11 and 13 s |

Of 45.0 million operations, 754,098 were refused, all between seconds 40 and 58, and none was unanswered. The checker found no broken promise in 46.6 million acknowledgements, 2.2 million calls and 168 hashes.

The wait of 36 s is a fault. These causes are from reading the code, and none is confirmed:

- A dark site refuses no connection, so each try of another of its gateways lasts until its timeout. A client tries them one at a time, in an order that ignores sites.
- The load generator has at most 64 connections under way on each thread, and dark ones hold those places for 4 to 6 s. That keeps its other clients from trying at all.
- Gateways pace their welcomes to a crowd, which holds the same places. That may be why it took 16 s more after the site was back.

A client should try another site first, and begin its next try without waiting for the last to fail. [It now does](dark-sites.md).
