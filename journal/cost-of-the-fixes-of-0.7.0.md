# What the fixes of 0.7.0 cost

## The problem

Rules 7 add work to every order: ids are unique on the venue, and a held order's answer comes with its turn.
We wanted to know the price before any speed work hides it.

## How it was measured

[The baseline](baseline-of-0.7.0.md), `ed0ae795`, ran in turns with `2974c7d7`, each under its newest rules. Both were release builds.
The machine was a 32-core AMD EPYC of family 25 that ran nothing else. There was no warm-up, and no run is left out.
Each run was these three commands, where `peak.toml` begins with `spins_per_us = 111`:

```sh
kestrel bench peak.toml --report report.json
alone peak.toml --seconds 8
alone batches.toml --no-calls --threads 6
```

`alone` is the example of `kestrel-bench`. `batches.toml` has `climb`'s seed and batches, at 3 million operations a second for 3 seconds.

## `peak`

Every run acknowledged all 9,000,004 operations. Nothing was refused, rejected or unanswered, and there was no violation or election.
"Stolen" is the processor time that the host took. "Late" is how late the generator sent and read at p99.

| Build | Run | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Cores: replicas, gateways, generator, all | A slow block's calls, CPU s | Late, ms | Windows |
|---|---|---|---|---|---|---|---|---|
| Baseline | 1 | 0.85 | 84, 181, 227 | 3.27 | 18.2, 4.33, 4.56, 27.5 | 4.9 | 19, 31 | 15 done, 11 timeout, 4 ceded |
| | 3 | 0.51 | 71, 126, 145 | 2.11 | 16.9, 4.42, 4.63, 26.3 | 4.1 | 9, 11 | 30 done |
| | 5 | 0.74 | 71, 125, 152 | 2.11 | 16.9, 4.44, 4.63, 26.4 | 4.2 | 9, 11 | 30 done |
| Fixed | 2 | 0.70 | 70, 127, 158 | 2.11 | 16.3, 4.62, 4.87, 26.2 | 3.7 | 11, 11 | 30 done |
| | 4 | 0.43 | 67, 117, 126 | 2.11 | 16.0, 4.54, 4.76, 25.7 | 3.4 | 8, 8 | 30 done |
| | 6 | 0.67 | 68, 121, 144 | 2.11 | 16.2, 4.58, 4.80, 25.9 | 3.5 | 9, 9 | 30 done |

Run 1 came straight after the builds, which may be why it was the worst. It misses the limit of 2.5 s for calls.

## The engine alone

Times are CPU time. "An operation" is the stage of orders alone, and "engine" adds prices, closes, their tails and settling.
"Encoder" is the encoding thread's own time. The rate is by wall time, without settling.

| Traffic | Build | Run | An operation, ns | Closes, ms | Engine, ms | Encoder, ms | Million a second |
|---|---|---|---|---|---|---|---|
| `peak`, one thread | Baseline | 1 | 511 | 330 | 1,770 | 566 | 1.54 |
| | | 3 | 512 | 341 | 1,765 | 558 | 1.53 |
| | | 5 | 541 | 346 | 1,844 | 551 | 1.46 |
| | Fixed | 2 | 529 | 313 | 1,787 | 599 | 1.52 |
| | | 4 | 519 | 312 | 1,765 | 662 | 1.54 |
| | | 6 | 527 | 311 | 1,774 | 638 | 1.52 |
| 3 million a second, six threads | Baseline | 1 | 454 | 988 | 5,136 | 186 | 5.79 |
| | | 3 | 452 | 960 | 5,087 | 190 | 5.88 |
| | | 5 | 435 | 981 | 4,947 | 182 | 5.84 |
| | Fixed | 2 | 445 | 883 | 4,952 | 280 | 6.01 |
| | | 4 | 430 | 839 | 4,757 | 251 | 6.26 |
| | | 6 | 446 | 890 | 4,961 | 278 | 5.93 |

## What they show

- **No cost shows in the waits, or in the engine's time for an operation.** The two builds' ranges overlap in both.
- **Gateways and the generator each use about 4% more,** or 0.16 cores. Their ranges do not overlap.
- **The encoder takes 14% longer on `peak`'s traffic,** which is 33 ns an operation. At 3 million a second it takes 49% longer, which is 10 ns. With six threads it shares its work, so that figure is only a part of the whole.
- **We claim no gain from the lower p99.** A slow block's calls took 16% less CPU time, and the replicas 0.8 cores less, which left the machine less full.
  No change aimed at that, and we did not find the cause. The `compute` program and its spins are the same in both builds, while the lender and the vault were rebuilt.
  The interpreter's place in the binary is an untested guess. If a later build loses this, the fixes' costs may show in the waits.

## What was not measured

We did not time `panic`, bots on WebSockets, a cluster above `peak`'s rate, or any one fix by itself.
The fixes after `2974c7d7` are not in these figures. One of them, `ecbd9f0e`, changes the order of a close.
