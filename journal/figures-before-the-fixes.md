# Figures of 0.4.0 while it was made

"This build" is the commit that a table names, between 0.3.0 and 0.4.0. [Performance](../docs/performance.md) has today's figures, and says how they are taken.

Five replicas, the gateways and the load shared one 32-core AMD EPYC virtual machine on a shared host. The first three sections' runs were on the slower kind, CPU family 25.
The goals are for family 26, and allow 6 ms more here. Each figure is one run, in order. A star marks a run in which the host kept the cores waiting for over 40 s in all.

No run left a request unanswered or crashed, and no check found a broken promise. **One run of `panic`, marked †, was not fully checked:** its closing reads of the
venue had not ended when it was stopped after 140 s, where a whole run takes 70. It probably spanned the hourly funding, whose round the checks wait for:
with the clocks set so, `panic` took 166 s and passed every check. Nothing was refused or rejected unless a row says so.

## Beside 0.3.0

`f8d4fa3`, which has about half of the fixes, took three turns with 0.3.0 at `peak`. Neither refused anything or broke a promise. This build's generator read up to 14 ms late at p99.

| Measure | This build | 0.3.0 |
|---|---|---|
| Order p99, ms | 158, 136, 122 | 136, 120, 120 |
| Its p99.9 | 223, 175, 148 | 165, 130, 134 |
| Median settling, ms | 58, 58, 58 | 54, 53, 52 |
| The replicas' cores | 15.1, 14.5, 14.8 | 14.9, 14.4, 14.1 |

All other figures here are from before most of the [changelog's fixes](../CHANGELOG.md#fixed). A read now also costs a round trip to a majority.

The two builds took turns, each with its own load generator. That of 0.3.0 (`83984e2`) has fewer threads for bursts, and in `panic` it sent 74 to 154 ms late
at p99, against 6 to 8. That lateness is part of its waits. Markets do not [hold takers](#held-takers) here.

| Scenario | Measure | This build | 0.3.0 | Goal |
|---|---|---|---|---|
| `panic`, at `736796f` | Order p99, ms | 325, 468, 332 | 1,874*, 1,363, 1,490* | 150: **missed** |
| | Its p50 | 99, 101, 106 | 316*, 262, 304* | |
| | Its p99.9 | 398, 604, 465 | 2,117*, 1,652, 1,725* | |
| | Operations refused | None | 20*, 4, 12*% | None: met |
| | Call p99, s | 7.0, 8.9, 9.6 | 21*, 19, 22* | 2.5: **missed** |
| | Calls refused | None | 47*, 39, 52*% | None: met |
| | Longest from a price to its last liquidation, s | 0.52, 0.86, 0.65 | 17*, 17, 17* | 1: met |
| | Holders liquidated | 208,471 | 200,663 to 201,230 | |
| | Median settling, ms | 74, 72, 74 | 78*, 54, 60* | |
| | The replicas' cores | 15.6 to 15.8 | 14.2 to 16.8 | |
| | Largest replica, GB | 4.1 to 4.3 | 4.8 to 5.1 | 1.9: **missed** |
| | Makers' fills, millions | 8.0 | 7.0 to 7.9 | |
| `crash-day`, at `736796f` | Order p99, ms | 220, 297, 387* | 1,440, 1,695, 1,754* | 125: **missed** |
| | Its p50 | 86, 97, 114* | 108, 112, 173* | |
| | Its p99.9 | 290, 386, 483* | 1,619, 1,928, 1,857* | |
| | Operations refused | None | 2.5, 3.9, 4.5*% | None: met |
| | Call p99, s | 2.45, 2.43, 7.8* | 6.3, 5.9, 12.7* | 2.5: **missed** once |
| | Calls refused | None | 1.1, 2.2, 2.1*% | None: met |
| | Longest from a price to its last liquidation, s | 0.58, 0.61, 0.52* | 3.9, 4.0, 4.0* | |
| | Holders liquidated | 120,228 | 120,228 | |
| | Median settling, ms | 62, 66, 53* | 63, 64, 52* | |
| | The replicas' cores | 14.6 to 15.2 | 15.4 to 16.1 | |
| | Largest replica, GB | 2.9 to 3.1 | 3.4 to 3.6 | 1.5: **missed** |
| | Makers' fills, millions | 4.7 | 4.6 | |
| `hot-programs`, at `126701a8` | Order p99, ms | 156, 152, 137 | 232*, 165, 163 | 106: **missed** |
| | Call p99, s | 11.9, 9.3, 7.3 | 16.1*, 9.3, 12.3 | 2.5: **missed** |
| | Calls refused | None | 10*, 0, 1% | None: met |
| | Median settling, ms | 84, 89, 82 | 91*, 86, 81 | A third: **missed** |

So in a crash orders wait about a quarter as long in `panic` and a sixth in `crash-day`, by the medians, and nothing is refused. **A calm day is a little slower,** as the first table shows, and misses the goals of
104 ms at p99, 108 at p99.9 and 10 cores. The goal for memory is 1.5 times the state, here taken at time zero, plus 1 GB.

Three more runs of `panic` at `126701a8`, on another shared machine and with the load generator late, were worse: an order p99 of 614, 973 and 760 ms, a call p99 of 14 to 16 s, and
0.92, 1.40 and 0.85 s to the last liquidation. They refused nothing. The third spanned a funding.

## Held takers

A new market [holds takers](../docs/traders/rules.md#cancels-and-quotes-go-first) to the block's close, but the scenarios do so only with `hold_takers = true` at their top.
Both settings took turns at `126701a8`, on the machine that ran `hot-programs`.

| Scenario | Measure | Log order | Held |
|---|---|---|---|
| `peak` | Order p99, ms | 164, 148, 157 | 152, 275 |
| | Its p50 | 79, 76, 80 | 83, 104 |
| | Its p99.9 | 249, 185, 194 | 195, 369 |
| | Call p99, s | 2.2, 2.3, 2.2 | 2.2, 6.1 |
| `panic` | Order p99, ms | 557†, 448, 426 | 1,295, 1,828 |
| | Its p50 | 115†, 105, 112 | 524, 376 |
| | Operations refused | None | 2, 14% |
| | Call p99, s | 10.0†, 8.8, 9.1 | 18, 20 |
| | Calls refused | None | 0.7, 3.9% |
| | Longest from a price to its last liquidation, s | 0.71†, 0.67, 0.86 | 1.6, 1.8 |

**Holding takers gives back most of the gain in a panic**, and then the goals for refusals and liquidations are **missed** too. At `peak` the noise hides its cost: the
host kept the second held run waiting for 39 s. Log order is slower here than in the first table. Whether the later commit or the other host causes that was not measured.

## Thin margins and secured loans

At `126701a8`, among the runs above. The load generator of 0.3.0 cannot run these.

| Scenario | Order p99, ms | Goal | Call p99, s (goal 2.5) | Other |
|---|---|---|---|---|
| `thin-margin` | 211, 186, 237 | Within 3 ms of `peak`: **missed** | 2.2, 2.4, 4.5: **missed** once | 4.1% of operations were rejected for margin, where 1% may be, and 2.2% for a stale price. 0.1% of calls were refused |
| `secured-loans` | 228, 196 | 107: **missed** | 8.7, 6.3: **missed** | Settled in 78 and 80 ms |

## Single runs

These were made on commits leading up to this build, on one 32-core EPYC. In the crowds, the load generator was itself late by 80 ms to 3.6 s at p99.

| Case | Measured | Goal |
|---|---|---|
| `peak` against [the null venue](../docs/contributors/benchmarks.md#the-null-venue) | p99 100.5 ms, p99.9 103.1 | |
| [`overload`](gateway-admission.md#half-a-second-of-queue) | 1.4 to 2.6 million operations a second, falling; p99 1,147 ms | Within a tenth of its best: **missed** |
| [`crowd`](gateway-admission.md#crowds-where-the-goals-are-missed), for 9 s | p99 462 ms, or 380 with four threads a gateway | 125: **missed** |
| `stampede`, before the gateways' queue was halved | Bystanders' p99 4,503 ms; 2.2 of 9.3 million refused | 300: **missed** |
| `mass-reconnect` | None refused; bystanders' p99 512 ms | None refused: met |
| [`hot-recovery`](catching-up.md#asking-ahead), with 8.8 GB, at `30ae3d5` | Gap 141 ms; replay 2.5 to 3.2 times live; level after 48 to 79 s; half of the calls refused | Replay 3 times: **missed** |
| [Twelve gateways' feeds](shares.md), at 200,000 operations a second | 10.7 MB/s in shares, against 81.2 whole | |

## Not measured

- Matching: `headroom`, `jump`, `peak-orders`, `climb`, `ceiling`, `core`, and the order wait of `surges`.
- Settling: `real-vaults`, `vault-storm`, `hot-programs-2x`, `hot-programs-4x` and `call-flood`.
- Failures: `failover`, `frozen-leader`, `backlog`, `rebuild`, `upgrade`, and calls after an outage.
- Uneven load: `bursts`, `huge-makers`, `idle-night`, `moving-hot-market`, `stalled-readers` and `soak`.
- The HTTP API's waits, waits on separate machines, and the scenarios of the first three sections on family 26.

## The engine alone

At `24ea6de`, in thread CPU time on a 32-core machine of family 26 that was busy with other work, so trust the ratios. Each figure is one run.
[Benchmarks](../docs/contributors/benchmarks.md#one-thread-at-a-time) gives the commands.

| Measure | This build | `83984e2` | Goal |
|---|---|---|---|
| Instructions for a place or cancel | 1,164 | 1,574 | 700: **missed** |
| For a trade, with about eleven to a taker | 2,205 | 5,843 | 1,200: **missed** |
| The matching thread in `panic`'s worst second, ms | 889, 831, 841 | 1,662, 1,290, 1,399 | A sixth: **missed** |
| Of that, for orders | 574, 636, 595 | 1,443, 1,109, 1,200 | |

| `--units`, in ns | The exchange | A bare loop | Goal: twice |
|---|---|---|---|
| A calm operation | 383, 358, 326 | 182, 186, 175 | Met twice |
| A trade | 1,225, 918, 606 | 322, 301, 276 | **Missed** |
| A removal by cancel-all | 2,006, 1,845, 1,554 | 1,240, 1,180, 931 | Met |

| Resting orders, ns an operation | Flags | Book | With margin and events | `matchcore` 0.4 | Bytes an order |
|---|---|---|---|---|---|
| 1,000,000 in 250 markets | `--blocks 40` | 162, 157, 139 | 461, 415, 348 | 702, 585, 496 | 100 |
| 10,000 in one | and `--markets 1 --makers 1000 --resting 10000` | 57, 62, 79 | 161, 180, 204 | 212, 207, 220 | 99 |

So the exchange is 1.4 to 1.5 times as fast as `matchcore`, which checks no margin: no better than before, and the goal of 3 is **missed**. The book alone is 3.6 to 4.3 times as
fast, and 2.8 to 3.7 with 10,000 orders. A book of 100 million orders was not timed on this build.

Heavy cases, from `cargo bench -p kestrel-exchange` with `--stalls`, `--crowds`, `--failing` and `--crash`, in thread CPU time on a busy 32-core machine, over one to four runs:

| Case | Time |
|---|---|
| A block that takes 100,000 take-profits | 109 to 331 ms |
| 100,000 cancel-alls by a maker in 250 markets | 22 to 23 ms, against 7 to 22 s under rules 3 |
| The first page of liquidatable accounts after a price, among 5,000 of 250 positions | 51 to 85 ms; later pages under 1 |
| One bankrupt in 250 or 2,500 markets, against 100,000 shorts | Two blocks of 44 to 89 ms (one run) |
| A 9% move or new terms in a market that all of 400,000 sound accounts hold | 0.1 ms |
| One liquidation among 400,000 holders: into the book, by takeover, and with deleveraging | 1.1 to 1.5, 1.0 to 1.2 and 1.7 to 2.1 µs |
| 100 halted markets get prices, and 10,000 of their makers quote another | 11 to 16 ms, against 5 |
| 10,000 accounts of 1,000 positions fail at once | 130 to 430 ms by the clock; later blocks 20 to 40, at most 95 |
| The longest block of a crash under 400,000 holders, with bids or without | 45 to 56 ms |

# At `cc0569c`

A star marks a run in which the host kept the cores waiting for over 40 s in all.

## Beside 0.3.0

That build took turns with 0.3.0, each with its own load generator, whose lateness is part of the waits. Markets do not [hold takers](#held-takers) here.

| Scenario | Measure | This build | 0.3.0 | Goal |
|---|---|---|---|---|
| `peak` | Order p99, ms | 415*, 136, 124 | 122, 121, 121 | 104: **missed** |
| | Its p99.9 | 524*, 172, 155 | 143, 141, 139 | 108: **missed** |
| | Call p99, s | 7.8*, 2.2, 2.2 | 2.1, 2.1, 2.1 | |
| | Refused | None | None | |
| | Median settling, ms | 69*, 55, 57 | 51, 48, 50 | |
| | The replicas' cores | 14.9*, 15.1, 14.4 | 15.3, 13.2, 14.2 | 10: **missed** |
| `panic` | Order p99, ms | 394*, 555, 455 | 2,109, 1,896, 1,601 | 150: **missed** |
| | Operations refused | None | 6.5, 8.7, 5.7% | None: met |
| | Call p99, s | 11.8*, 12.8, 9.6 | 18, 19, 18 | 2.5: **missed** |
| | Calls refused | None | 36, 40, 38% | None: met |
| | Longest from a price to its last liquidation, s | 0.62*, 0.85, 0.68 | 17, 17, 17 | 1: met |
| `crash-day` | Order p99, ms | 301*, 331, 269 | 1,404, 1,871, 1,610 | 125: **missed** |
| | Operations refused | None | 2.8, 4.6, 3.6% | None: met |
| | Call p99, s | 3.6*, 6.2, 5.1 | 5.1, 8.0, 5.9 | 2.5: **missed** |
| | Calls refused | None | 1.3, 2.7, 1.9% | None: met |
| | Longest from a price to its last liquidation, s | 0.69*, 0.59, 0.57 | 3.7, 3.8, 3.7 | |

So a calm day is a little slower, and in a crash orders wait about a quarter as long. A read also costs a round trip to a majority, which no row shows.

## Held takers

A new market [holds takers](../docs/traders/rules.md#cancels-and-quotes-go-first) to the block's close, but the scenarios do so only with `hold_takers = true` at their top.
That overloads the venue in `panic`, which is its worst day:

| Measure | `panic`, with takers held |
|---|---|
| Order p99, ms | 1,884*, 1,098, 1,306 |
| Operations refused | 13.5*, 3.0, 7.2% |
| Call p99, s | 21*, 20, 20 |
| Calls refused | 4.9*, 0.9, 2.0% |
| Longest from a price to its last liquidation, s | 2.2*, 1.4, 1.3 |
