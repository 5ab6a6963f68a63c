# Keeping a crowd away from bystanders

## The problem

Bystanders waited [340 to 500 ms in `mass-reconnect`, and 2.4 to 3.7 s in `stampede`](gateway-admission.md#crowds-again-with-the-staged-engine). The goal for both is 300.
Arithmetic on the code gave three causes.

- Makers who return send two seconds of orders as soon as they are welcomed. All of that is in the log before the leader sees any lag, so no queue at the leader can sort it.
- A window's floor is per thread. With twenty threads or more, and a second window for cancels, the floors admit 800,000 single orders. The venue answers 200,000 to 500,000 a second.
- Each refusal cost a write, as an answer does, on a host whose kernel was the limit.

## Where the backlog waits

| Option | Verdict |
|---|---|
| Fair queues by account, at the leader | Not built. The leader would have to ration and sort always, and a busy bystander looks like the crowd |
| A second lane at the gateway for newcomers' requests | Not built. They would count against the window, and get bystanders refused |
| Pace the checks of signatures | [Failed earlier](gateway-admission.md#crowds-where-the-goals-are-missed). What a client brings is also known only a block later |
| Pace the welcomes by the operations that newcomers bring | Chosen. The backlog stays with its clients, and is known after one round trip |

The price is that a client in a crowd may be welcomed up to a second later, also after its gateway has died.

## What each change gains

These are counts on the toy venue of `gateway-core/tests/gateway/crowds.rs`, with one change switched off at a time.

| Change | Measure | Without it | With it |
|---|---|---|---|
| Paced welcomes | The longest queue when 500 clients bring half a second of work, ms | 491 | 133 |
| A flood's windows follow throughput, and hold 300 ms | The longest queue in a flood's first three seconds, ms | 1,934; 1,965; 1,461 | 620; 336; 331 |
| Of that, a flood narrows the window for cancels at once | The same | 814; 877; 383 | The same |
| Refusals share writes | Writes for 12,000 requests | 11,457 | 6,143 |

The floor of a flood's first queue is 600 ms, since a burst of that size must not be refused. So `stampede` cannot meet its goal with this design.

## On a cluster, and a wrong guess

We had one run of each on a 32-thread EPYC (family 25), and its host took 109 to 383 s of processor time away from each. Orders were slow before any fault, so these runs show no gain and no loss.

| Scenario | Bystanders' median; p99, ms | The generator's p99 lateness, ms |
|---|---|---|
| `mass-reconnect`, without the changes | 382; 1,065 | 396 |
| With them | 258; 1,018 | 320 |
| `stampede`, with them | 552; 5,668 | 2,214 |

But the starved `stampede` showed a fault. It acknowledged only 20,000 operations a second late in the flood, and refused on after it. We had taken a slow answer for a sign of a queue.
Where answers take a second whatever the load, a window of 300 ms cuts throughput, and the next window follows that. Refusals also kept the flood from ending.
On the toy venue, throughput fell to 200 a second and stayed there, with 1,000 offered. Now a flood's floor follows its best throughput, and a flood ends with its traffic. The same test then keeps 2,000 a second
in the flood, and refuses nothing from the second second after it. That fix has not run on a cluster at full size.

## On a quiet host

These are single runs on the same kind of machine, with [raced dials](dark-sites.md), 64 to a load thread. The host took about a second away from each, but 22 s from the two that are marked.

| Scenario | Variant | Result | Goal |
|---|---|---|---|
| `mass-reconnect` | | Bystanders' p99 278 ms | 300: met |
| | Welcomes at half the pace, for up to 3 s | 263 | |
| | Welcomes for up to 3 s (marked) | 356, and 1,737 refused | |
| `stampede` | | Each second's p99 is 112 to 115 ms from second 15 | 125 from second 16: met |
| | | Bystanders 1,591; the generator 750 late at p99 | 300 and 100: missed |
| | A flood is narrowed at once, to 200 ms; 12 load threads; welcomes for up to 3 s | 1,756; 1,023 | |
| `overload` | | 1.36 to 1.91 million a second after the first, with a mean of 1.57 and no trend | Within a tenth of the best: missed |
| | | Refusals from the first second; order p99 880 ms | Within 1 s: met |
| | A flood is narrowed at once, to 200 ms (marked) | 0.84 to 1.47 million; p99 625 | |

No variant was kept. Both misses are a lack of cores, by the scheduler's accounts of four seconds in each flood:

| Threads | `stampede`: running; waiting for a core | `overload` |
|---|---|---|
| The generator and its checkers | 9.6; 22.9 | 4.5; 7.9 |
| Gateways' shards | 6.0; 15.7 | 2.7; 4.9 |
| Planners | 4.7; 19.9 | 5.4; 11.4 |
| The five matching threads | 1.5; 3.1 | 2.2; 2.3 |

In `stampede` the generator sends 750 ms late and reads up to 925 ms late, which together are as much as the bystanders' whole wait. No rule of admission can shorten those. The shards' profile is flat, and mostly the kernel's.
In `overload` the median block reaches the matching thread 88 to 274 ms late in every second, so the window keeps it fed. It waits for a core as long as it runs, which probably explains the swings.

Two costs stood out, and were removed.

- Decoding was the largest item of a shard in `overload`, where three batches in four are refused. Now a shard that is refusing decodes a batch only up to its first operation that is not urgent.
  Refusing a batch of 100 went from 7.4 to 7.8 µs to 0.39 to 0.47, in five rounds each in one process.
- While clients went home, the threads that accept connections ran for 0.2 cores and waited for 1.4. They were the only ones on a logon's way through the gateway with long time slices, and now have short ones. That was not timed by itself.

### Welcoming an overdue crowd evenly

Those whom the credit does not cover within a second are all welcomed at its end. We guessed that spreading them over that second would be better, and built it. On the toy venue, with 500 clients:

| Orders that each brings | Longest queue, thousands of orders: at the end; evenly | The same on a venue 2.5 times as fast |
|---|---|---|
| 40 | 5.3; 4.8 | 4.0; 4.0 |
| 80 | 12.5; 9.6 | 8.5; 10.2 |
| 100 | 21.2; 19.6 | 11.7; 12.7 |
| 120 | 30.8 with 1,715 refused; 17.1 with 16,207 refused | 18.9; 15.2 |

A lump is admitted before answers are late, and a steady excess is refused. So it was taken out again.
