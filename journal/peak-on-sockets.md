# `peak-web` on one host

## The problem

`peak-web` sends a quarter of `peak` as signed actions, from 10,000 sockets that each follow five books. The goal is an order p99 within 10 ms of `peak`'s.
On a 32-thread EPYC (family 25), `peak` gave 120 ms and `peak-web` 10.5 s. **The goal is still missed, by seconds.**

## Why it collapses

Each thread's `schedstat` was read from second 2.5 to second 6.5 of runs of 14 s. The figures are cores that ran, and cores that were waited for. Each column is one run.

| Threads | `peak` | `peak-web` before | After |
|---|---|---|---|
| Gateways: HTTP, checks and their shard | | 10.3, 37.5 | 8.5, 30.6 |
| Gateways: native clients and feeds | 4.3, 3.1 | 2.7, 8.8 | 2.7, 8.6 |
| The generator, without its checkers | 4.1, 3.0 | 4.4, 12.7 | 4.1, 12.7 |
| The five matching threads | 1.8, 0.8 | 1.5, 2.9 | 1.6, 2.7 |
| Planners | 8.0, 7.0 | 2.8, 12.1 | 5.4, 20.6 |
| Busy in the whole machine, over the run | 23.6 | 29.8 | 29.2 |

No one step is the limit. The work needs 33 to 35 cores, and the machine never had more than 30 busy. A thread that wants a core then gets about a quarter of one.
The matching threads and the generator's are running or waiting for over four fifths of the time. Plans fall behind, which calls in all forty planners,
so the machine stays full. Calls wait over 10 s, and the p99 of orders grows by the second. Native makers suffer too.

We guessed that the questions about books held up the matching threads. No function of theirs is among that thread's thirty largest entries in a profile of a quarter of the sockets.
The generator signs ahead, and took no more than in `peak`, but it was starved, and read 300 to 650 ms late at p99.

## The floor

These are estimates. They take each step's time in a profile on a loaded EPYC of a later family, where a recovery takes 45 µs, or 30 alone and warm.

| Work in a second | µs each | Cores |
|---|---|---|
| 75,000 signatures, by recovery or by table | 45 or 30 | 3.4 or 2.3 |
| Reading them, with JSON and Keccak | 8 | 0.6 |
| Wording their answers and `orderUpdates`, and the shard | 8 | 0.6 |
| 100,000 writes of up to five books, and 21,000 of answers | 9 | 1.1 |
| The generator reads and hashes those books, about 600 MB | 8 | 0.8 |
| Five replicas keep nonces and tags, and hash them | 5 × 2 | 0.7 |
| Less the native requests that they replace | | -1.0 |
| Beyond `peak` | | 6.2 or 5.1 |

So even at the floor the machine would have 29 cores busy, which is where it saturates. With every check on, this host is unlikely to meet the goal
until the rest of `peak` takes less. The planners' eight cores are its largest part. The sockets' own floor in the gateways is 4.6 cores, and they take 8.5.

## What was built, and what each part gave

Two gateways ran side by side, each with 800 bots that sent 7.5 actions a second and followed five books. One had all changes, and the other lacked one.
The figures are µs of the HTTP threads and their shard for each action offered. **Each is one pair, on a host with a load average of 87 to 570.**
The last three runs were starved, and two were stopped before their end, so only each pair's ratio counts. A pair that hardly differed gave 133 and 131.

| Change | Without | With |
|---|---|---|
| All | 151 | 123 |
| A table for the socket's usual wallet | 130 | 103 |
| Actions run in their socket's task | 105 | 100 |
| A few tasks write market data to all sockets | 113 | 109 |

These were not timed alone: answers leave oldest first and during the close, one queue of deadlines replaces a timer for each action, a frame takes one allocation,
an order's row is worded in one pass, and the checkers' channel does not yield. Reading each message once took the generator's JSON from 15% of its profile to 10%.

### Signatures

Recovery gives `Q` exactly if `(z / s) G + (r / s) Q` is the point that `r` and `v` name. With tables of both points' multiples that is a sum of 78 points, with no doubling.
A signature that fails this is recovered as before, so the same ones are accepted.

| Alone and warm | µs |
|---|---|
| Recovery | 30.2 |
| A sum of 64 points, made affine, by libsecp256k1 | 13.0 |
| The same by `k256` | 17.5 |
| Inverting `s` by `k256`, which libsecp256k1 does not offer | 1.5 |
| An entry of a table, by libsecp256k1 and by `k256` | 1.9 and 0.4 |

So `k256` makes the tables and libsecp256k1 sums, and no curve arithmetic is ours. Digits of five bits take 52 KiB for a wallet. Six would save 1.6 µs for 86 KiB.
A table belongs to a socket and not to an account, since a large maker gives each process its own wallet. Posts over HTTP are still recovered.

Fetching the cold entries took 5 µs in the profile. Doing that in a loop of its own, so that the misses overlap, showed nothing (133 against 131), and was dropped.

## At full size

Runs of 14 s, in turns, on the quiet host. No run had a violation. The later build still woke each socket's writer when books were 50 ms late, and its checkers yielded.

| Build | Order p50, ms | Order p99, ms | Refused, of 4.2 million |
|---|---|---|---|
| Before, with 32 HTTP threads a gateway | 692, 663, 410 | 4,163, 3,802, 3,039 | 17,346, 8,983, 0 |
| After, with 8 | 239, 341, 256 | 2,199, 1,434, 1,513 | 47,972, 39,891, 55,040 |
| After, with 32 | 219 | 3,277 | 0 |
| After, with 4 | 137 | 3,011 | 148,512 |
| With 4, and one task that writes books 12 ms later | 147 | 1,962 | 104,160 |
| `peak` | 69 | 119 | 0 |

Fewer threads leave the replicas more of a full machine, and get more actions refused. So a part of the lower p99 is paid for with refusals.
We chose eight, with as many again for a backlog of signatures. That is more than the one thread of their shard can keep up with. The evidence is one run of each other size.

## What is left

- An action still costs about 2.7 times a recovery in the pairs above, with its share of books and feeds. An action by itself, 5,000 makers on four cores,
  and 100 sockets on 17,000 trades a second were not timed on a quiet host.
- Beside signatures and the kernel, half of the HTTP threads' time is a flat tail: the allocator 8%, tokio 8%, JSON 7%. A poll loop without tasks might save 1.5 cores.
- `userFills` is woken for each of its account's updates, and decodes it, although few have a fill.
- Books from deltas would need counts of orders in the feed. We estimate that they would save 0.6 cores.
  They would also end a weakness of asking ahead: with a load average of 120 to 220, a busy book came only 3 to 8 times a second, before these changes and after.
- Planners in the idle class might let orders through while calls wait. That was not tried under this load.
