# Figures of earlier releases

What was measured up to 0.3.0, each beside the goal of its time. [Performance](../docs/performance.md) has today's figures and goals.
No run here broke a promise or left a request unanswered, and none refused anything unless it says so. Syncing, margin checks, hashing,
checkpoints and authentication were on.

All machines are AMD EPYC virtual machines on shared hosts. The figures from "One machine" on are of the first
release unless they say otherwise: they are at `eb7d2c3`, or with † at `ac01a19`. A star marks a run in which the host
kept the machine's cores waiting for over 40 s in all.

## 0.3.0, beside 0.2.0

Everything on one 32-core machine, of the slower kind (B, below), with permanent records on. Each figure is one run, and the two builds
took turns. 0.2.0 is `32cfd56`, which adds only `vault_value` to its load generator.

| Scenario | Commit | Measure | 0.3.0 | 0.2.0 |
|---|---|---|---|---|
| `peak` | `08fd15a` | Order p99, ms (goal 107: **missed**) | 125, 116, 119 | 153, 125, 137 |
| | | Its p99.9 | 147, 130, 133 | 179, 140, 153 |
| | | Call p99, s | 2.2, 2.1, 2.1 | 4.6, 2.2, 2.3 |
| | | Median settling, ms (goal a third: **missed**) | 57, 51, 55 | 80, 71, 77 |
| | | The replicas' cores (goal 13: **missed**) | 15.2, 14.8, 14.5 | 17.0, 13.3, 15.1 |
| `peak`, on a busier host | `2bb1b7f` | Order p99, ms | 163*, 141*, 122 | 182*, 224*, 137 |
| | | Call p99, s | 2.2*, 2.2*, 2.1 | 9.3*, 15.7*, 2.3 |
| `hot-programs` | `08fd15a` | Order p99, ms (goal 112: **missed**, and worse than before) | 167, 158, 160 | 144, 149, 138 |
| | | Call p99, s; calls refused | 10 to 13; none | 34 to 39; 7 to 16% |
| `real-vaults` | `2bb1b7f` | Order p99, ms (goal 115: **missed**) | 233*, 235*, 183 | No report within 150 s |
| | | Call p99, s; calls refused | 13 to 20; 12 to 27% | |
| `panic` | `2bb1b7f` | Order p99, ms (goal 150: **missed**, and worse than before) | 1,819, 1,311, 1,731 | 1,061, 737, 435 |
| | | Operations refused, of 9.8 million | 901,865, 476,801, 554,413 | 185,180, 0, 0 |
| | | Call p99, s; liquidation p99, s | 19 to 22; 17 | 18 to 25; 17 to 19 |

`08fd15a` spent its whole window on a backlog of calls. Later commits [cede some of it to orders](../docs/programs/reference.md#the-seal), and `hot-programs` was not run on those.

On 18 separate machines, `726867c` gave `peak` an order p99 of 166 and 145 ms, against 158 and 179 for 0.2.0, and settled in 46 and 43 ms, against 65 and 66. One run of
`panic` there gave 1,695 ms, and refused 19% of its operations and 51% of its calls.

## One machine

Five replicas, the gateways and the load share 32 cores, so the host matters. Machine A settles a slow block of
`peak` in 35 to 48 ms, and the machines called B in 55 to 63. Each figure is one run.

| Scenario | Goal | Order p99 on A, ms | On B | Call p99, s (goal 2.5) |
|---|---|---|---|---|
| `core` | | 107, 106, 106 | 111, 109, 440* | 2.0 to 2.1; 3.1* |
| `peak-orders` | 125 | 109, 108, 107 | 145, 116, 342* | 2.1; 3.5* |
| `call-flood` | 125 | 107, 106, 105 | | 2.0 |
| `crowd` | 150, **missed** | 186, 177, 151 | † 307, 188, 324 | 2.1 on A, and 2.2 to 3.9 on B |
| `headroom` | 200 | 171, 137, 117 | † 1,244, 1,292, 1,476 | 2.1 on A, and 7 to 15 on B |

A full slow block costs about 1.5 to 2 s of one core in these runs, and not the 0.9 s that the scenarios ask for.
Its computing is calibrated on an idle core, and cores are about half as fast once all are busy.

- `crowd` and `headroom` keep 23 to 29 cores busy, and their load generator is itself late. On B, `headroom` refused 4 to 19% of its operations.
  Two earlier runs on A gave 249 and 237 ms, so one machine does not hold that goal reliably.
- `call-flood`'s figure includes its leader kill. Its call p99 is for the last 5 s.

The baseline, commit `9c2c41f`, gave 233, 133 and 134 ms on `core`. Alternating with it on B, `ac01a19` gave 111, 109 and 113.

## Failures

On B. The first three scenarios hold 8.8 GB of state, in 115 million resting orders.

| Scenario | Measured | Goal |
|---|---|---|
| `failover` | Gap 152*, 137 and 151* ms. The restarted replica replays 3.2 to 3.5 times faster than live | 300 ms; 3 times: met |
| | Order p99 is 120*, 119 and 143* ms in the second after the kill | 125 ms within 3 s: met twice |
| `rebuild` | Level after 37, 74* and 40 s, with order p99 112, 239* and 114 ms | 60 s; 125 ms: met twice |
| `frozen-leader` | Gap 405, 452 and 408 ms | 500 ms: met |

`rebuild` keeps at most 1 GiB of archive, and those times include fetching it, which a replica now does after it is level. On separate machines
at peak load, 3 GiB took 58 to 108 s. The default of up to 64 GiB is unmeasured, and would take 20 to 40 minutes at that rate.

![Each second's order p99 in three runs of failover; the leader is killed at 10 s](failover.svg)

## Uneven load

| Scenario, on B | Order p99, ms | |
|---|---|---|
| `bursts` | 126, 120, 226* | |
| `huge-makers` | 107, 106, 131* | |
| `idle-night` | 113, 110, 409* | |
| `moving-hot-market` | 118, 112, 410* | |
| `stalled-readers` | 132*, 111, 134 | For the makers that keep reading |

`overload` offers 6 million operations a second for 10 s. On A, 2.8, 4.0 and 4.2 million a second were acknowledged, with a p99 of 1.4 to 1.6 s.
Refusals began in the flood's first second, the leader stayed, and no replica passed 2.7 GB.

## Memory, and half an hour

The goal for a replica is 1.5 times its state, plus 1 GB.

| | State, GB | Largest replica, GB | Goal |
|---|---|---|---|
| `failover` | 8.8 | 10.8 | 14.2: met |
| `peak` | 0.24 | 1.37 to 1.53 | 1.36: **missed** |
| `headroom` | 0.56 | 2.2 to 2.3 | 1.84: **missed** |
| `soak`, at its end | 1.09 | 3.2 | 2.64: **missed** |

One run of `soak` on A acknowledged 540 million operations with a p99 of 107 ms and a worst wait of 150. Its p99, open files and disk
(2.3 GB a replica) stayed level. Memory did not: it follows the state, which grows ever more slowly until each maker has traded in each market.

## Separate machines †

Five replicas of 8 cores, with eight gateways and eight load machines of 4. Their network is tunnelled through their own
cores. [Benchmarks](../docs/contributors/benchmarks.md#several-machines) gives the commands.

| Load | Order p99, ms | Other |
|---|---|---|
| `peak` (goal 125) | 112, 114, 116 | Call p99 2.1 s. In the third run some links were silent for 0.6 s, and 0.3% was refused |
| `headroom` (goal 200) | 116, 116, 115 | Call p99 2.1 s |
| `failover`, 8.8 GB | 114, 115, 114 | Gap 151 to 154 ms; 167 to 169 ms in that second, and at most 119 in the next; replay 3.2 to 3.9 times live |
| `peak` for 15 s, with 30 ms between three sites | 302, 142, 142 | Gateways and the leader share a site. The first run's cause is unknown |
| `peak` for 15 s, with 1 Gbit/s a replica | 117 | One run. `headroom` does not fit such links |
| `overload` | 1,439 | One run. It acknowledged 5.2 million a second, and at least 3.8; 12% was refused |

At `peak` the leader sends 31 MB/s and each follower 33. At `headroom` they send 85, and 70 to 120.

Adding gateways and observers was measured at `0e5b8c0` and `6ebff41`, before feeds were compressed:

| Gateways, each with 10,000 makers and 75,000 operations/s | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Order p99, ms | 139 to 329 | 114 to 122 | 113 to 114 | 119 to 121 |

| Observers, with `headroom` through 32 gateways | 0 | 2 | 4 |
|---|---|---|---|
| Order p99, ms | 134 to 158 | 123 to 126 | 120 to 125 |
| The busiest replica's feeds, MB/s | 750 to 769 | 506 to 592 | 429 to 514 |

## The engine alone †

`cargo bench -p kestrel-exchange`, in nanoseconds an operation on an idle core of B, over three runs. With a million resting
orders, the book should be twice as fast as `matchcore` 0.4, the exchange no slower than it, and an order at most 100 bytes.

| Resting orders | Flags | Book | With margin and events | `matchcore` | Bytes an order |
|---|---|---|---|---|---|
| 1,000,000 in 250 markets | `--blocks 40` | 102 to 115 | 209 to 241 | 252 to 373 | 96 |
| 1,000,000 in one | and `--markets 1 --makers 1000` | 77 to 80 | 146 to 153 | 200 to 265 | 65 |
| 10,000 in one | and `--resting 10000` | 60 to 63 | 127 to 134 | 95 to 130 | 98 |
| 100,000,000 | `--alone --resting 100000000 --depth 30000 --blocks 30` | | 462 to 492 | | 78 |

So the book is 2.5 to 3.3 times as fast with a million orders, but only 1.6 to 2.1 times with 10,000. From a million to 100 million, the
exchange becomes twice as slow.

Of 0.3.0, with `--stalls`, `--crowds` and `--crash`, in thread CPU time on a busy 32-core machine, over two to four runs:

| Case | Time |
|---|---|
| An order and its cancel, by a maker with 125 halted positions, or none | 0.2 µs |
| A block that takes 100,000 take-profits, with 0, 1 and 16 stops each | 45 to 130, 75 to 125 and 105 to 225 ms; later blocks under 9 ms |
| One bankrupt in 250 or 2,500 markets, against 100,000 shorts | 60 to 70 ms; later blocks under 9 ms |
| A taker behind a cancel-all of a million orders, or ten million | It trades at once, in a block of 16 to 23, or 80 to 204 ms |
| A 9% move or new terms in a market that none, or all, of 400,000 accounts hold | Under 0.1 ms, or 18 to 30 |
| 10,000 failing accounts of 1,000 positions | 2 to 7 ms; about 200 after a move that may have saved them |
| A price update while all of those have deficits | 0.3 to 0.4 s; 0.8 to 1.6 s with a levy |
| The longest block of a crash under 400,000 holders, with bids | 30 to 75 ms |
| The same with no bids and an empty fund, so that 200,000 winners pay a levy | 150 to 240 ms |

## The HTTP API

Single orders through one gateway, with `cargo run --release -p kestrel-http --example compare`
against `kestrel up`. Three 5 s runs on B.

| Orders a second | HTTP p99, ms | Native p99, ms |
|---|---|---|
| 2,000 | 103 to 104 | 102 to 103 |
| 8,000 | 115 to 133 | 103 |

On 0.3.0, with `--example reads`, a maker that had made 2.25 million replaces and was still quoting got its first `openOrders`
in 163 ms for 5,000 orders, and 342 ms for 19,000. One run each, on 32 cores that were busy with other work.

## Where one log stops

The leader's matching thread sets the ceiling. With a machine for each replica, it takes about 3 million operations a second within 200 ms, and 4 million
before refusals begin (two climbs at `b408b4c`). A larger book lowers both. With everything on B, one run of `ceiling` stayed within 200 ms up to 1.5 million, and from 2.1 it queued and then refused.

Decoding, encoding, hashing and the log are already on other threads. Most of what is left is waiting for memory: a cancel touches six scattered
pages. So a layout that leaves an order's neighbours alone would come next, and then sending each gateway only its own accounts' updates.
Matching markets in parallel comes last, since it gains at most 1.67 times while one market has 60% of the flow.

## Release 0.4.0

Five replicas, the gateways and the load shared one 32-core AMD EPYC (family 25). Each figure is one run. A star marks one in which the host kept the cores waiting for 40 s or more in all.

### Beside 0.3.0

0.4.0 is `b160cd0` for `peak` in this table, and `f250953` elsewhere. It took turns with 0.3.0, each with its own load generator, whose lateness is part of the waits. Markets do not [hold takers](#held-takers) here.

| Scenario | Measure | 0.4.0 | 0.3.0 | Goal |
|---|---|---|---|---|
| `peak` | Order p99, ms | 157, 142, 136 | 327*, 150*, 119 | 104: **missed** |
| | Its p99.9 | 230, 194, 169 | 429*, 186*, 129 | 108: **missed** |
| | Call p99, s | 2.2, 2.2, 2.2 | 3.7*, 2.2*, 2.1 | |
| | Refused | None | None | |
| | Median settling, ms | 71, 68, 70 | 57*, 53*, 52 | |
| | The replicas' cores | 14.8, 14.3, 16.2 | 15.7*, 14.8*, 13.8 | 10: **missed** |
| `panic` | Order p99, ms | 548*, 458, 599 | 1,514, 1,471, 1,722 | 150: **missed** |
| | Operations refused | None | 8.1, 4.3, 10.6% | None: met |
| | Call p99, s | 14.0*, 11.2, 15.2 | 21, 19, 21 | 2.5: **missed** |
| | Calls refused | None | 47, 40, 46% | None: met |
| | Longest from a price to its last liquidation, s | 0.82*, 0.71, 1.12 | 17, 17, 17 | 1: **missed** once |

So on a calm day the order p99 is 17 to 38 ms above that of 0.3.0's one undisturbed run, and settling takes a third longer. In a crash orders wait about a third as long. A read also costs a round trip to a majority, which no row shows.

### Held takers

A new market [holds takers](../docs/traders/rules.md#cancels-and-quotes-go-first) to the block's close, but the scenarios do so only with `hold_takers = true` at their top.
That overloads the venue in `panic`, which is its worst day:

| Measure | `peak` | `panic` |
|---|---|---|
| Order p99, ms | 292*, 190, 176 | 1,705*, 1,536, 1,484 |
| Operations refused | None | 23.7*, 9.2, 9.3% |
| Call p99, s | 9.3*, 5.4, 5.5 | 22*, 19, 21 |
| Calls refused | None | 7.0*, 2.4, 2.6% |
| Longest from a price to its last liquidation, s | | 1.8*, 1.8, 1.6 |

## Sizes and the backup's lag, while 0.5.0 was made

Cores at work in 10 s of `peak`: a replica 3.1 (1.8 GB), a gateway with 10,000 connections 1.0 (0.3 GB).

The continuous backup sends up to 16 pieces of 2 MiB at once, so no single connection has to be fast. These are its lags at 300,000 operations a second:

| Round trip | Each connection | Median lag | Longest |
|---|---|---|---|
| 2 ms | 100 MB/s | 0.3 s | 0.6 s |
| 150 ms | 5 MB/s | 1.2 s | 1.8 s |
| 300 ms | 2 MB/s | 2.4 s | 3.5 s |

They are from `python tests/compat/backup_lag.py scenarios/busy-log.toml`, with a debug build and MinIO behind a delaying relay, on one busy 32-core AMD EPYC.
That scenario has no calls, and its log compresses to 2 MB/s.

## The cost of records, while 0.5.0 was made

On 32 cores of an AMD EPYC that other work overloaded, so times are on the high side:

| | Figure | Command |
|---|---|---|
| A store's growth at peak load | 16 bytes a record, 2 MB a second, 175 GB a day | `kestrel bench scenarios/peak.toml --keep DIR` |
| The same when idle | 7 MB a day | `kestrel up` |
| Making the files at peak load | 0.2 cores at low priority; 0.5 for all five replicas | `cargo run --release -p kestrel-records --example records_cost -- DIR/replica-1` |
| A page of 2,000 fills from a month of small files, in memory | 20 to 50 ms at ten fills a file; 220 ms if they are spread over the month | `TMPDIR=/dev/shm cargo test --release -p kestrel-records a_month -- --ignored --nocapture` |
| Summing up candles at 65,000 trades a second, without the rest of their blocks; their files after 14 months in which 250 markets traded every minute; a request for 5,000 | 0.01 cores; 500 MB, and then 15 MB more a year; 2 to 8 ms | `cargo test -p kestrel-records the_cost_of_candles -- --ignored --nocapture` |
| Listing that month, at a start. Until then a replica reads no records | 1.6 s | The same |
| A page among 12 million records of one account in one file; among 120 million | 8 to 57 ms, and 31 to 150 while they are in the archive; 70 to 500, and 420 to 1,900 | `RECORDS=12000000 cargo test --release -p kestrel-records among_any -- --ignored --nocapture` |
