# Catching up with a venue that computes for 900 ms a second

## The problem

A slow block may cost 900 ms of one core. If one program takes most calls, they depend on each other, and
planning in parallel does not help. A replica that is a minute behind then gains very little by executing the
log. The goals are a replay at three times live speed, and a wiped replica level with 8 GB in 60 s.

## Executing, or taking recorded changes

Every replica already saves what each boundary changed. A replica that is two boundaries behind a peer can fetch
that run and apply it, by the code that loads a checkpoint, and take the blocks' output from the peer's archive.

One follower was killed for 10 s, under 300,000 operations/s and 12,000 calls/s to one dominant program, with a
million resting orders. One run each, on a busy 32-core machine; the first row is the product with
`catch_up_boundaries` set out of reach.

| Way | Level after | Replay speed | Order p99 meanwhile |
|---|---|---|---|
| Execute the log, with four planners | 35.4 s | 1.6 times | 112 ms |
| Take recorded changes | 4.3 s | 5.7 times | 114 ms |

The price is trust: those boundaries are not computed independently. Two checks limit that. A run names the hash
that it starts from, so a replica cannot hide its own divergence under a peer's changes, nor take a diverged
peer's. And the next load checks the whole state against the hash.

A third danger took the simulator 48,000 seeds. The first design adopted a run at once and fetched its blocks
afterwards. Three replicas adopted a boundary that only one had executed, that one's disk was wiped, and no archive
had those fills. All five then waited for them, although three still held the log that would have produced them. Now
a replica whose log reaches back fetches the blocks first, and executes if they do not come within a second.

Applying a minute of runs merged into one would skip most of the work, since the same accounts change every
second. It was not built: the machine accepts only the changes of a real boundary, and a merged run deletes calls
that it never saw.

## Rebuilding 9.1 GB

`rebuild.toml` with 100 million resting orders, one run each:

| Build | Machine | Fetch | Load | Catch up | Level after |
|---|---|---|---|---|---|
| Pieces of 1 MiB, each synced before the next is asked for; LZ4; orders loaded by one thread | Busy | 17.7 s | 56.8 s | 19.4 s | 94.0 s |
| Pieces of 2 MiB, written while the next travels; zstd; orders loaded by a pipeline of threads | Busy | 6.9 s | 45.2 s | 24.3 s | 76.4 s |
| The same (a084065) | Quiet | | 16.6 s | | 31.3 s |
| The same, with blocks fetched before their run (257d6ba) | The busy one, with little else running | | 13.6 s | | 23.4 s |

The first guess was that bytes on the wire would set the time. On one machine they are the smallest part: an order
is 11 bytes there, and building the books is what costs. Time spent loading also counts again, because it is
history to catch up on.

The load is very sensitive to its surroundings. The second build loaded a saved folder of the same size in 12.5 s
on the busy machine when no cluster ran beside it, and that gap to 45 s was not traced. The loading threads run at a
lower priority than live traffic, and 9 GB of fresh pages must come from the kernel; either may be the cause.

A transfer asks for one piece at a time, on a link of its own, from a follower if it can. So there is no rate to
tune, and never more than 2 MiB in front of the log's traffic. On the quiet machine, order p99 over the whole run was
114.9 ms.

## What is left

With the full mix of calls and 9.1 GB, `failover.toml` replayed at 3.2 and 3.9 times live speed in two runs, and
`backlog.toml` at 6.3 and 5.3.
Fetching a
checkpoint could overlap loading it, since shards arrive in key order, but a change of source can move the
checkpoint's boundary, and the load would then have to start again.

## Asking ahead

On separate machines replay fell to 2.1 times live speed. Thread CPU time for one boundary of 60,000 operations/s, in a build with
little optimisation, on a busy machine:

| Step | ms |
|---|---|
| Read and decompress the run | 5 |
| Apply it | 44 |
| The source reads that boundary's blocks | 3 |
| Index and append them | 40 |

So the archive costs as much as the state, and a run waits for its blocks. It also waited for a round trip after every megabyte, and for
two syncs. Both stages now ask for the next piece before they work on the last. That should matter on a real network, and little on loopback.
**It has not been timed.** Before it, a follower that was away for 20 s under `hot-programs.toml` replayed at 3.1 to 3.6 times in six runs on
loopback, and one run of `hot-recovery.toml` gave 2.5 to 3.2 times with 8.8 GB, with replicas level after 48 to 79 s.

We also took out the sync after each answer, as appending syncs every megabyte anyway. Within 2,000 seeds a replica lost, in a power
cut, the end of a hole that it had filled behind its checkpoint, where no later checkpoint waits for it. The sync is back, after the question.

Decoding on another thread would gain a tenth at most, and was not built. Three records in four are orders, so what is left is the book's cost.

## With the staged engine

In a profile of a follower that caught up on 60,000 operations a second, in a build with little optimisation, the archivist took three times the processor time of applying the changes.
It also [rested](waiting-for-a-core.md) for every close, and since such a replica publishes nothing, no rest ended early: 285 ms of each second. Now it does not rest then, and the idle hashing threads
compress and decode its pages. Neither change was timed by itself.

With both, one run of `failover.toml` on a quiet 32-thread EPYC (family 25) gave:

| Measure | Result | Goal |
|---|---|---|
| The gap in answers | 181 ms, and nothing refused | 200 ms: met |
| Each second's order p99 | 110 to 230 ms before the kill; 220, 240, 150 and 140 from it on | 125 ms within 2 s: missed |
| Call p99 | 16.6 s. They were falling behind before the kill | |
| Loading 115 million orders | 28.0 s | |
| Replay | 3.0 times live speed | 5: missed |
| Level after | 47.6 s | 30 s: missed |

Applying one boundary took 347 ms at the median, which is all of the replay's time. So that one thread is now the limit. A small run's profile of it is flat, with the books and decoding in front.
Decoding, the tables outside the exchange and the planners' view need no book, and could each have a thread. In the load, the stage that queues orders at their prices took over twice the time of any other that adds orders,
with the thread that decodes them next. It could be split by book group. None of that is built. Being level in 30 s needs both: for example a load of 20 s and a replay at 5 times.

## Orders on all the workers

Loading and replaying had separate code for orders: a pipeline of five threads, and one thread. In a profile of the pipeline, decoding, the accounts' stage and the queues' stage each took 130 to 165 ns an order, so splitting one would have gained nothing.
The staged engine already has each shard change its orders and each group of books file them. Both now go that way, on the executor's idle workers, and the pipeline is gone.

The floor is the total work. A load costs about 620 ns of processor time an order, as it did before: 200 to read and hash, 330 in the shards and 90 in the books. For 115 million orders that is 71 s, or 12 s on six free cores.

| 12 million orders, on a busy machine | Load | A boundary of 100,000 operations |
|---|---|---|
| One worker | 5.3 s | |
| Six workers, with the shards and the books in turn | 1.9 to 2.2 s | 41 ms: 11 to read, 26 to apply, 4 to finish |

That form was run at full size, once each, on a 32-thread EPYC, without link-time optimisation and cut to 48 s. The host took a lot, and the machine was full. There was no run of the old code in turn, so the 28.0 s and 3.0 times of the last section, on a quiet host, are the only comparison.

| Scenario | The host took | Fetch | Load | A boundary | Replay | Level after | Goal |
|---|---|---|---|---|---|---|---|
| `failover` | 24 s | | 35.0 s | 130 ms | 7.2 times | 42.7 s | 5 times: met. 30 s: missed |
| `rebuild` | 15 s | 11.1 s | 22.2 s | 140 ms | 5.1 times | 42.7 s | 5 times: met. 40 s: missed |

Order p99 was 175 to 450 ms before the faults, and from 130 to 1,450 ms during the recoveries, so the goal of 125 ms was missed too. In `rebuild` the calmest seconds were in the load, and the replay had about 600 ms. We do not know how much of that the recovery caused.
These runs also fetched the skipped blocks during the load. Applying then took nine tenths of the replay's time, so the archive no longer binds. That change was not timed by itself.

So the load is what binds, and it got only about three cores. We had guessed that six workers would give it six. But each batch had two barriers, at the second of which all waited for the hot market's book, and four readers supply only about 14 million orders a second.
Now the books file one batch while the shards work on the next, and six threads read. In turns on the busy machine, 12 million orders then loaded in 1.8, 1.7 and 1.6 s, against 2.4, 2.6 and 2.1, and a boundary took as long as before. **That form has not been run at full size.**

What is left: the readers merge every key through a heap although most runs of keys come from one file, and a rebuild could load the first shards while it fetches the last.

## A slow leader

A leader settles what fits its window, so it never lags, however slow it is. Two slow replicas once led in turn at 69 and 78 ms against the
others' 48, and calls stayed 9 to 13 s behind. Handing over whenever calls slip was only reasoned about: in a flood of calls every leader slips.
Followers instead tell the leader what the very same calls cost them. Leading may itself be what slows a replica, and the lead would then
go round for ever, so one that has made way rests for a minute, and then twice as long each time. In the unit test of that case it moves 29 times in an hour, and 5 times in its second half.
