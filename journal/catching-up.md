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
Fetching, decoding and applying a run take turns on one thread, so overlapping them is the next gain. Fetching a
checkpoint could likewise overlap loading it, since shards arrive in key order, but a change of source can move the
checkpoint's boundary, and the load would then have to start again.
