# The 20 ms after a close

## The problem

With five replicas, four gateways and the load on one 32-thread EPYC (family 25), `peak` had an order median of 70 ms, a p99 of 120 and a p99.9 of 132.
The cadence alone gives 50 and 99. The goals are 110 at p99 and 120 at p99.9. **Both are still missed.**

We logged each step of each block in every process, with its thread's CPU time and its wait for a core, and kept the times of one order in 61. The instruments were not kept.

**The evidence is thin.** There is one run with the changes and one without, and other guests of the host took more from the second. Alternating runs of the final code were
[spoiled](#what-was-not-timed). So the best evidence is the table of [each change by itself](#each-change-by-itself).

## The steps

Milliseconds after the leader logs the close of an ordinary block, as median / p90. A replica's step is that of the second fastest, since two must agree.

| Step | Floor, estimated | Before | After |
|---|---|---|---|
| It is committed | 1.0: a round trip and a sync | 1.9 / 3.5 | 1.3 / 2.2 |
| Its last piece is accepted | 0.5 more | 4.4 / 9.2 | 3.2 / 4.8 |
| The takers have had their turns | | 9.5 / 15.8 | 6.8 / 10.1 |
| It has closed | 4.8 more: the matching thread's CPU time | 12.4 / 18.7 | 8.9 / 13.1 |
| Its last piece is encoded | 0.3 more | 14.2 / 20.2 | 10.7 / 15.0 |
| A gateway has it, vouched for | 0.3 more | 16.6 / 24.7 | 11.9 / 16.6 |
| Its oldest orders' answers are read | 0.4 more, so 7.3 | 17.5 / 26.4 | 12.7 / 17.8 |
| The last write | 9 after the first, with 16 threads | 35.8 / 50.9 | 22.0 / 29.3 |
| The matching thread's wait for a core in the close | 0 | 2.8 | 0.7 |
| A gateway thread's wait for one while it writes | 0 | 7.6 | 1.2 |
| **The run: order median / p99 / p99.9** | | 77.0 / 140.3 / 182.6 | 67.0 / 115.5 / 121.3 |
| The generator's sends and reads are late by, at p99 | | 10.3, 13.4 | 4.9, 6.4 |
| Call p99, s | | 2.1 | 2.1 |
| Seconds of load, and of waiting for the host's processors | | 36, 5.9 | 30, 1.7 |

*Before* also ran a profiler for 12 s. Quiet runs of an earlier build gave 70 / 120 / 132, which is the fairer comparison.
*After* had the first seven changes below, and four that were not kept, which have a star. One of those gained 1.5 ms, and the others showed nothing.

## Which blocks are slowest

Before, the block after a boundary had 40% of the slowest 1% of orders, and the next five had 52%. While the orders that had waited for the seal were accepted, gateways took
8 cores to write receipts, where they otherwise use 2. After, that block had 5%, and the four that follow had 62%. Those close while the boundary is hashed, archived and saved.

In both runs, five seconds of every ten had over 80% of the slowest orders. We take those to be the seconds in which a file of the records is made, but did not confirm it.

Background work did take cores from a close. The [rest](waiting-for-a-core.md) began at the commit, so planners still had 9.3 cores in a close's first 3 ms, and 3.2 in the next five.
Archivists, recorders and checkpointers kept 1.7 cores throughout, because their steps are longer than a block or they never rested. The generator's checkers kept 0.3 to 0.5.

## Each change by itself

Twenty switches were drawn anew, independently, for each second of two runs of 110 s. A figure is the difference in ms between the blocks with and without one switch, by trimmed means.
The runs were disturbed (66 and 32 s of waiting for the host) and had harmful switches on half the time, so gains on a quiet host will be smaller. They do not add up.
**The last row changes nothing, and shows the noise.** After a boundary, switches that should not matter there moved it by up to 9 ms.

| Change | Whose gain | An ordinary block's p98 | Its median | The p98 after a boundary |
|---|---|---|---|---|
| The rest begins 6 ms before the commit is expected | The venue's | −2.9 | −3.0 | +5.6 |
| It lasts 8 ms longer, while gateways write | The venue's, if they share a machine | −2.2 | −2.3 | −4.6 |
| A slow block's writes wait for the next block | The same | −0.3 | −0.2 | −14.5 |
| The checkpointer rests | The venue's | −0.9 | −0.6 | −3.0 |
| The publisher encodes without the workers | The venue's | −0.8 | −1.2 | −7.6 |
| A close writes 2,048 answers before its thread reads, not 256 | The venue's | −0.4 | −1.1 | −2.5 |
| Decoding and checking keep out of a close | **The generator's** | −1.5 | −1.2 | −1.5 |
| The log prepares its file 30 ms after a close, not 10 | The venue's | −0.2 | −0.4 | −2.4 |
| *Not kept:* | | | | |
| Planners in the idle class | | −7.0 | −7.1 | −1.4 |
| The other background stages in it | | −0.9 | −0.7 | +3.0 |
| The generator's checkers in it* | | −1.5 | −1.5 | +3.5 |
| Each engine thread keeps to its own quarter of the cores | | −2.2 | −2.3 | −2.2 |
| Workers spin six times as long | | +2.7 | +2.4 | +3.8 |
| One more piece, 1.5 ms before the close* | | +0.5 | +0.6 | −8.9 |
| Every piece ends a gateway thread's nap* | | +0.3 | +0.7 | +1.7 |
| Shorter naps just before a close* | | +0.4 | +0.5 | +3.5 |
| Naps of 4 ms early in a block | | −0.4 | −0.1 | −3.5 |
| Shorter time slices for the replica's threads; for the generator's | | −0.1; 0.0 | +0.3; −0.1 | −1.1; −2.0 |
| Nothing | | +0.8 | +0.8 | +0.4 |

**Planning pays for the rests.** In one of those runs plans were late, and calls waited 23 s. The p99 of all orders was about 45 ms worse with either of the venue's idle classes, and as much with the early rest.
That figure's noise was 20 to 45 ms. So planners whose plan is 100 ms behind its pace keep the old, short rest, and no rest is lengthened after a slow close.
We kept no idle class, since a thread in it can starve on a full machine. Keeping the engine's threads apart is left to their pool.

Three changes were narrowed after they were timed:

- Only receipts and transfers wait for the next block, and only beyond 64 on a gateway's thread. So a maker hears of a program's fill as soon as before, and a quiet venue delays nothing. The receipts that wait lose about 40 ms of 1,600.
- The publisher takes the workers once a block has had 32,768 events, as in a crash. That `peak` stays under this is an estimate.
- A close writes 1,024 answers first, which is about a thread's share at `peak`. A longer pause in reading could make requests miss their block.

## What was not timed

The archivist now rests between a block's pages, and the recorder between blocks and rows, unless they are behind. By the idle class's row, that is worth about 1 ms.
These two, the three narrower rules and the late planners' rule have tests that count work, but no timing. Nor has the cost to `hot-programs` or `panic`.

We tried, on a host that took 113 to 238 s of processor time from each run of 18 s. The order p99 was 2,121 and 301 ms without the changes, and 1,462 and 623 with them. That says nothing. The checker found no violation.

## Wrong guesses

We expected gains from a smaller last piece and from waking gateways sooner. The way in takes only 1.5 ms, and neither shortened anything. The generator was not late by its own doing either: it waited for cores like the rest.

## What is left

The oldest orders are read 5.4 ms over the floor, and the floor itself, with the way in, allows 108.

1. The close takes 4.8 ms of the matching thread, and 2 ms of the wall time come after the turns.
2. The publisher ends 1.8 ms after the close. The first slice of turns has up to two thirds of them, and leaves only once the second is matched. So we think that it starts too late, and that smaller slices would gain about 1 ms.
3. The last piece takes 1.9 ms from the commit, and the link and the gateway's digest take 1.2.
4. In some of the worst blocks, a gateway got the block 20 to 50 ms after two replicas had sent it. Most likely both its feeds came from slower ones. It changes feeds only after 80 ms.
