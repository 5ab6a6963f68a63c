# Driving the engine's stages

This is the machine's part: the pool, sessions, the order of the output, and encoding. The exchange's parts are in
[sharding the state](sharding-the-state.md) and [accepting by shard](accepting-by-shard.md). [The manual](../docs/contributors/architecture.md#the-engines-stages) lists the stages.

## The problem

One thread did everything. At peak its work after a close was in every order's wait, and in a crash it fell a second behind.
Since [only takers are held](holding-orders.md), nothing fills between two closes, so accounts can be served apart.

All figures come from `alone --no-calls` on a shared EPYC of 32 cores, at a load average of 40 to 120. CPU times repeat to about 10% there. Wall times
include waiting for a core, so they understate what threads gain. *3M* is `peak` at 3 million operations a second, in batches of 1, 10 and 50.

## The order of the feed

The rules fix only the order of each account's own updates, so the plan was to let every shard number, join and encode its own output.
That would have been a bug. A block's digest covers the order across accounts, and a gateway that changes feeds within a block skips what it has had.
And which requests park, or when a fill is booked, depends on caches that differ between replicas.

| Option | Verdict |
|---|---|
| Digests that ignore order | Changing feeds, and the archives of different replicas, would still need one order |
| Sort each piece by shard and account | Makes the number of shards and the size of a slice part of the format, and the serial path would have to sort too |
| **Keep the serial order exactly** | Chosen. It costs one serial merge and one serial join |

The gain is freedom. Whether a piece runs in stages, and on how many threads, may depend on timing, and a test only has to compare outputs with the serial path's.

A parked request runs through the ordinary serial code, with its updates set aside until the merge reaches its place. So the shards repeat none of the machine's rules.

## The merge

I guessed 15 ns a request, and it took 105, whether or not other cores had written the answers. Each request went through four queues, with 136 bytes of bookkeeping for an update of 30 to 40.
Loading all the queues ahead gave little. But ordinals are known once the parked requests have run, so a shard can pack the *whole* update. The merge, the wait for the close
and the publisher then copy runs of bytes, and only an answer with a held order is taken apart.

## The pool

It is rayon's, with its scopes, queues and handling of panics. But an idle thread of rayon's calls `sched_yield` 32 times before it sleeps, and on a busy host
[that gives the core away](waiting-for-a-core.md). So the threads sleep on a condition variable of ours, and ask rayon for tasks when they are called. The lead takes back every task
that nobody has begun, so a slow wake-up costs at most the serial time. It spins for about 0.1 ms for the last tasks, and then sleeps.

Hashing has its own pool, since one of its tasks takes milliseconds and would hold up a close.

## Nonces

Each nonce is a session, and opening one walked 128 entries of a B-tree, changed three more trees for the key's floor, and listed the key's bands.
Now a key holds its row, its bands and a ring of its sessions. "Does it remember 128 past ones?" is one look at the 128th. Each band notes the lowest floor at which it or a lower one
joins, so a step looks at under six bands on average. The rows and the rule are the same, and so is every hash.

After that a signed action still cost four times a native one, because tags were in two B-trees and were not loaded ahead. They now have hash indexes.

| Engine's CPU time, signed over native | 1 order | 20 orders |
|---|---|---|
| Nonces in a ring | 4.2 | 4.2 |
| With hashed tags | 2.3 | 1.9 |
| That, on four threads | 2.1 | 1.7 |

The goal was 1.5, and it is missed. What is left is spread out: a tagged order touches three more cache lines, a nonce about five, and every action has one more operation, its closing cancel.
Hashing a single signed order costs 1 µs, ten times a native one, since each changes about five rows.

## What each change gained by itself

| Change | Before | After |
|---|---|---|
| Packing whole updates: the merge, ns a request in `peak` | 105 | 24 |
| The same: the publisher's encoding, ms a second | 52 | 23 |
| Sleeping instead of yielding: cores for which five replicas' workers wait, in a full run of `peak` | 6 to 9 | 1.1 |
| One thread for a piece that is in no hurry: CPU ms a second for `peak`'s requests | 244 | 194 |
| Inlining postcard's appending, ns an update in a small benchmark | 99 | 75 |
| Numbers without branches, together with loading fills ahead: encoding 8 s of `panic`, ms | 729 to 922 | 431 to 599 |

Postcard cannot be given another way to write numbers, so the last row needed a writer of our own. Tests compare its bytes with postcard's. Pushing a number's bytes one by one took 92 ns, so that failed.

Three changes were not timed by themselves: decoding a large piece in parallel, hashing by shard when the keeper is over half busy, and passing a close straight to an idle executor.

## The result

Each figure is the median of three alternating runs, with their range, in ms for requests, prices and closes. The first two columns are CPU time, and the others wall time.

| | 0.4.0 | 1 thread | 4 threads | 8 threads |
|---|---|---|---|---|
| 3M, 3 s | 5,822 (5,752 to 6,041) | 3,931 (3,742 to 4,085) | 2,743 (2,407 to 2,764) | 2,372 (2,075 to 2,753) |
| `peak`, 8 s | 1,913 (1,793 to 1,981) | 1,926 (1,924 to 1,950) | 1,181 (1,101 to 1,318) | |
| `panic`, 10 s | 4,466 (4,397 to 4,568) | 3,893 (3,341 to 4,003) | 2,490 (2,423 to 2,700) | |

So four threads are 2.1 times 0.4.0 on 3M, against a goal of 5. They use 26 to 38% more CPU time than one, part of which is encoding that the publisher no longer does.
From a close to its last encoded byte, `peak` takes 6.7 ms on one thread and 4.3 ms on four.

| Stage on four threads, in ns of the lead for each operation of 3M | Measured | Floor, estimated |
|---|---|---|
| Accepting | 60 | 20: about 8 cache lines at 10 ns, on four threads |
| Parked requests | 25 | 0: 4.6% of the operations park |
| Filing | 45 | 15: the hot market's 60%, at two or three lines each |
| Encoding | 10 | 4 |
| Merging | 5 to 10 | 2: copying 20 bytes from another core |
| Waking and waiting | 15 | 10: three rounds of about 50 µs a piece |
| The close | 40 | 15 |

The floors add up to about 65 ns, and the goal is 130. But all threads together use 600 ns an operation, so even perfect sharing among four would give 150.

## Not built

- **Letting an account go on in its shard after a call.** Its later orders in the piece run serially, and each has the books filed up to its place. With calls, the parked requests are 44% of the lead's time
  for `peak`'s requests, though over half of that is filing, most of which it would do anyway. It would not help a maker whose post-only orders are unconfirmed. It was [built later](crash-tail.md), and gained far more than this expected.
- **Encoding beside the hot market's filing, or merging beside the next piece.** Each is worth about 5%.
- **Joining beside the rest of the close.** The close's liquidations must see the costs that the join restates.
