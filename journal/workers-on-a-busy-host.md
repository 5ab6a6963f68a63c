# Why more threads did not help in a crash

## The problem

`panic`'s order p99 was 258 to 350 ms, against a goal of 150, and [the matching thread was full](crash-tail.md). We did not know which of its stages took the time, or why one late block was so slow.

A trial build timed each stage of each block in every replica. Its timers and switches were not kept. *The cluster* below is five replicas, their gateways and the load on one 32-thread EPYC of family 25,
with `panic`'s calm phases cut to 2 s. *Alone* is the `alone` example on a family 26 machine that other work kept full. **Each cluster figure is from one run.**

## What the timers showed

These are the matching thread's ms of each second, at the median replica, in the crash's first five seconds. The first two columns are from one host, and the last two from a faster one.

| | 4 threads | 8 threads | 4 threads, with fewer cache misses | 6 threads, with the changes to the pool too |
|---|---|---|---|---|
| Accepting, filing and encoding | 272 | 306 | 280 | 279 |
| Parked requests | 51 | 57 | 55 | 66 |
| Matching | 149 | 158 | 136 | 138 |
| Booking | 286 | 213 | 171 | 120 |
| All | 961 | 919 | 806 | 752 |
| Workers' tasks on other cores; on the matching thread's | | | 334; 153 | 525; under 6 |
| Order p99, ms | 652 | 440 | 270 | 203 |

The first column was the first run in a new virtual machine, and it refused 220,000 operations. The first run on the other host refused some too. We take that for the cost of first touching memory, but did not confirm it.
With four threads and no piece run alone, a later run gave 935 ms a second and a p99 of 439. So eight threads were no better than four.

**Nearly half of the workers' time was on the matching thread's own core**, late in the crash, and a third early. On a busy machine, Linux wakes a thread beside its waker.
The two then take turns, however many threads there are.

**The late block is the waterfall.** The crash's last price took 88 to 116 ms of the matching thread on the slower host, and 78 on the faster. Prices arrive in the block after a boundary, which
already waits for settling, and there a burst also meets them. Alone, about half of that waterfall is serial, at about 1 µs for each account. The rest is examining accounts, booking, and ranking for deleveraging.

## The pool

The options took turns within one run of a steady crash, alone. Each column is one run, in ms of the matching thread for each second of traffic. Two turns of one option differed by 4%.

| Option | | | |
|---|---|---|---|
| As before | 454 | 497 | 617 |
| One thread | 541 | | |
| Eight threads | | 512 | |
| Idle workers spin for 2 ms, and not 0.1 | 619 | | |
| They do not spin | 409 | 470 | |
| Each thread, the lead too, keeps to a quarter of the cores | 401 | 491 | |
| **Only workers do, and they make way for the lead** | | | 490 |
| That, and **workers spin an eighth as long** | | | 482 |
| That, and the lead spins ten times as long | | | 499 |
| The last, and **workers wake each other** | | | 449 |
| The last but one, with **six threads** | | | 425 |

We chose the bold ones. A lead that is held to some cores waits for one more often, and threads that it starts would inherit the limit.

On the cluster, the same steady traffic used only 21 cores, and the matching thread was 47% busy. The host took 165 s of processor time from that run, whose slow first seconds are left out. There no option but one differed by more than 4%: two to eight threads, the shares of cores, spinning, time slices,
fewer hashing threads, and longer rests for background work. So these changes cost nothing on a machine with room, and gain only on a full one.
The run that gave 203 ms also had the longer rests. Nothing in its timers spoke for them, so they were left out, and the defaults have not been timed exactly as they are.

The one was never running a piece on one thread: 391 ms a second against 474, with about the same waits. That costs a fifth more CPU time, so calm pieces still run alone.
But the timers showed that a burst's pieces did too. Only one batch is decoded at a time, so nothing seemed to wait behind them. A full piece is now always shared. That was not timed by itself.

## Booking beside matching

[`booking-beside-matching.patch`](booking-beside-matching.patch), against 8a7d85dc, has the shards book one slice while the next is matched. A shard hands back the margin that it frees, and a step
that needs the exact rules first waits for its shard. It gives `panic`'s hash. But it lacks funding, and the matcher and the shards keep apart by hand, in unsafe code. So it shows the most that a sound version could gain.

| Matching, booking and joining, ms a second | After each slice | Beside the next |
|---|---|---|
| Alone, four threads | 249 | 251 |
| Alone, eight threads | 244 | 269 |
| Alone, four threads, with the quicker join below | 268, 266 | 297, and 257 with half the slice |
| The same with eight | 241 | 263 |
| The cluster, all stages, four threads | 474 | 479 |
| The same with six | 476 | 466 |

**It gains nothing that we can measure, so it was not kept.** We had expected a quarter of a large close. Booking's own time did fall, by up to a third. But the workers were not idle during matching: they join the last slice
and encode it, and the lead now waited for the join instead. A close has only a few slices, so a third stage also takes a large part of it to fill and drain. It was not tried on a machine with many idle cores.

## Fewer cache misses

These are ms of samples in 26 s of `panic`, alone, in all threads. Two builds ran side by side, but for the join. Unchanged stages differed by up to 3%. The hash is the same.

| Change | Where | Before | After |
|---|---|---|---|
| A side finds its lines in a directory of 256 places. A crash spreads a book over more than the 32 homes that it had | Levels that fill or empty | 1,101 | 393 |
| Takers that a cancel-all sweeps have no entry in a table | The matcher | 102 | 2 |
| Rankings take changes in batches, and bookings load only what they touch | Booking | 2,574 | 2,316 |
| Shards load an order's market ahead | Accepting | 5,543 | 5,142 |
| Netting loads all three lines of a position's change, and not two | Hashing | 2,760 | 2,325 |
| The view loads an account's list of stakes ahead | Hashing | 1,199 | 866 |
| Joining reads only the fills that an answer may pass, and puts out makers' updates together | Joining; of that, the matching thread | 1,168; 271 | 1,019; 126 |
| Loading only as much of a trail as a taker may reach | The matcher | 462 | 477: no gain |

Together that is about a tenth of the engine's and the keeper's time. The list of the programs that an account has called took 346 ms in a B-tree, a quarter of all parked requests. It now uses a hash table, which was not timed.

## The floors

The floors are estimates, at 10 ns for each cache line. The rest is CPU time in `panic`, alone.

| Stage | Runs on | Floor, ns | Reached |
|---|---|---|---|
| Accepting an operation | Shards | 80 | 600 |
| Filing it | Groups | 40 | 190 |
| Encoding it | Shards | 16 | 105 |
| Merging it | One thread | 5 | 48 |
| A parked call | One thread | 150 | About 1,500 |
| Surveying for a trade | Groups | 50 | 170 |
| Matching a trade, with its share of the turns | One thread | 100 | About 380 |
| Booking it | Shards | 350 | 625 |
| Joining it | One worker | 80 | 275 |
| Liquidating an account | One thread | 200 | About 1,000 |

Most samples lie on prefetch instructions. Removing doomed orders, triggers and isolated orders do not show in this scenario. Refiling payers takes 4 ms a second.

**The goal is missed.** On the cluster, a burst's block has about 27 ms of matching, and its close takes 55 to 70. With perfect sharing the close would take about 45, and the burst's first orders would wait about 155 ms.
Bursts have a quarter of all orders, so that is about the floor of this design on that host. Going below it takes matching on several threads, calls that are admitted in shards, or a waterfall that is spread over more blocks, which is a change of rule.
The five archivists also take 2.2 cores in a crash, against 2.8 for the matching threads.
