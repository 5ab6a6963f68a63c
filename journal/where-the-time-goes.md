# Where the time goes

This is the table from before the speed work of 0.7.0, at the baseline commit `ed0ae795`. It comes from
`python3 scripts/time_table.py target/release/kestrel scenarios/peak.toml`, at full size: five replicas, the gateways
and the load, on one 32-core AMD EPYC virtual machine of family 25. So a "machine" below is a replica's process.
[The baseline's figures](baseline-of-0.7.0.md) have every run.

The tables show the run of `peak` that lost least to the host (2.2 s), and the better of two runs of `panic` (1.0 s).
The script was running in all of them. It costs each replica ten log lines a second.

## Beside the limit

| | `peak` | Its limit | `panic` | Its limit |
|---|---|---|---|---|
| The typical order, ms | 80 | 55 | 99 | 56 |
| The slowest 1% of orders, ms | 147 | 104 | 274 | 106 |
| The typical call, s | 1.6 | 1.5 | 12.1 | 1.5 |
| The slowest 1% of calls, s | 2.1 | 2.0 | 14.6 | 2.0 |
| Busy cores | 26.9 | 10 | 22.0 | Not counted |

The limits are estimates, made from measured units:

- **An order** waits 50 ms for the close, or 99 ms at p99. One commit takes 2 ms. The close makes about 2,700 trades in
  `peak` and 11,500 in `panic`, at [150 ns each](matching-roofline.md#the-floor), which is 0.4 and 1.7 ms. Then about 10,000
  sockets need [a write of 10 µs](gateway-fan-out.md), which is 3 ms on 32 cores.
- **A call** waits for the next boundary, and settles at the one after it.
- **Cores.** Five replicas each compute 0.9 s of calls a second, which is 4.5 cores, and run 300,000 operations at 140 ns,
  which is 0.2. The gateways make 315,000 reads of 2 µs and 100,000 writes of 10 µs a second, which is 1.6. The generator makes
  the opposite calls, which is 3.4.

So `peak`'s p99 is within 1.4 times its limit, but only because the cadence is most of both. The part that we control is 48 ms against 5.

## Each phase of a block

Each cell is the time in ms from when the close was due until so many of the five replicas had finished the phase. It gives
the typical block, and in brackets the slowest 1% of the run's 300. With five replicas, half is the third, and 90% is the same as the last, so the
fourth stands for it. A gateway needs two that agree.

| `peak` | Its length on one replica | The first | The second | Half | The fourth | The last |
|---|---|---|---|---|---|---|
| Logging the close | | 0.0 (2) | 0.5 (3) | 0.6 (3) | 0.8 (3) | 1.1 (5) |
| Committing it | 1.7 (6) | 2.0 (6) | 2.3 (6) | 2.4 (6) | 2.6 (7) | 2.8 (8) |
| The matching thread gets there | 5.1 (58) | 5.0 (21) | 6.4 (27) | 8.2 (35) | 11.1 (52) | 15.8 (90) |
| The close | 7.9 (28) | 12.0 (33) | 14.6 (37) | 16.6 (48) | 20.2 (79) | 26.9 (113) |
| Publishing | 1.8 (10) | 13.8 (35) | 15.9 (42) | 18.5 (52) | 22.6 (81) | 29.9 (114) |

| `panic` | Its length on one replica | The first | The second | Half | The fourth | The last |
|---|---|---|---|---|---|---|
| Logging the close | | 0.0 (1) | 0.3 (2) | 0.4 (2) | 0.6 (3) | 0.7 (5) |
| Committing it | 1.4 (8) | 1.6 (8) | 1.8 (9) | 1.9 (9) | 1.9 (9) | 2.1 (9) |
| The matching thread gets there | 1.8 (175) | 3.2 (83) | 3.5 (119) | 3.9 (177) | 4.7 (200) | 5.8 (236) |
| The close | 15.8 (87) | 17.1 (137) | 18.8 (161) | 20.0 (232) | 21.9 (267) | 24.7 (281) |
| Publishing | 1.9 (23) | 19.6 (142) | 20.9 (170) | 22.8 (235) | 24.6 (268) | 27.8 (285) |

The long tail, from the fourth to the last, is 7 ms in a typical block of `peak` and 33 ms in the slowest. No client waits for it.

Gateways do not time single blocks, so their part is what is left over. Of `peak`'s typical 80 ms, the cadence is 50 and the second
replica 16. The other 14 are the gateways, the sockets, and the generator, which was 1 ms late each way, and 15 and 20 ms at p99.

Settling held each matching thread for about 50 ms a second in `peak`, and 29 of 30 windows settled all that was due. In `panic`
only 7 did: 22 were ceded to orders after about 40 ms, and one was missed.

## Computing, sending, disk and waiting

These are the kernel's counts for each thread. They cover the whole run, and not just the time until the fourth replica has finished.

| Share of the 32 cores | `peak` | `panic` |
|---|---|---|
| Computing | 59% | 51% |
| Sending and receiving: the kernel's time in the threads that own sockets | 21% | 14% |
| The kernel's other work, with that for the disk | 3% | 3% |
| Idle | 16% | 31% |

| Share of one thread's time | `peak` | `panic` |
|---|---|---|
| A matching thread runs | 40% | 44% |
| It waits for a core | 29% | 16% |
| It sleeps, for the log or for its workers | 31% | 40% |
| A log's writer waits for its disk | 11% | 10% |

| Cores in `peak` | In our code | In the kernel | Waited for |
|---|---|---|---|
| Planners | 8.3 | 0.2 | 16.1 |
| Matching threads and their workers | 2.7 | 0.2 | 2.3 |
| Archive, records, hashing and checkpoints | 2.5 | 0.1 | 2.0 |
| The rest of the replicas | 1.9 | 1.1 | 4.3 |
| Gateways | 1.5 | 3.2 | 5.3 |
| The generator and its checker | 2.0 | 3.0 | 7.2 |

The five replicas wrote 333 MB/s to disk, and 136 MB/s crossed loopback. In `panic`, those were 384 and 112.

## Why the last were last

- **Not a slower replica.** In `peak`, each was last in 50 to 64 of the 300 blocks.
- **Not the log.** All five had committed a close within 0.8 ms of each other in a typical block.
- **In `peak`, they waited for a core.** All five do the same work. In 28 of the 30 slowest blocks, the last replica's longest phase was
  its matching thread getting to the close, and that thread waits for a core 0.7 times as long as it runs. The machine is a sixth
  idle on average, so the demand comes in bursts. Planners are the largest part of it.
- **In `panic`, all had too much work.** Even the first replica needs 142 ms for the slowest blocks, and a typical close takes twice as
  long as in `peak`. A long close then holds up the next: in 27 of the 30 slowest blocks, the longest phase was getting there.

We expected the slowest blocks of `peak` to be those after a boundary, as [they once were](peak-latency.md). For the last replica they are not:
2 of the 30 slowest followed a boundary, and 4 in the next quietest run, where chance gives 3.

## What follows

The machine is busy, so each part needs less to do. In `peak`, planning uses 8.5 cores against a floor of 4.5, and the rest of the replicas
use 8.4 against 0.2 for the engine. In `panic`, the close itself must get shorter, and the seal must stop ceding its window. A quicker disk or
commit would gain at most 2 ms in a typical block.
