# `peak` and `panic`, in turns with the baseline

On a quiet host, `peak` is no quicker than at [the baseline](baseline-of-0.7.0.md). In `panic`, calls wait a third as long, and **the slowest orders wait longer.**
Neither scenario meets its goal.

## How they ran

The old build is `ed0ae795` and the new one is `74462773`, both from `cargo build --release --locked`. They ran in turns, old first, on one 32-core
AMD EPYC virtual machine of family 25 that ran nothing else. Settings were the defaults. Each scenario had `spins_per_us = 111` added, and no other change.
Every run of both builds was under `scripts/time_table.py`. The machine was new, nothing warmed it, and no run is left out.

## Every run

None broke a promise, left a request unanswered or had an election. "Stolen" is the processor time that the host took in the timed run.
"Late" is how late the generator sent and read at p99.

| Scenario | Build | Turn | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Refused | Windows | Cores: replicas, all | Late, ms |
|---|---|---|---|---|---|---|---|---|---|
| `peak` | Old | 1 | 37.1 | 94, 212, 274 | 9.5 | None | 12 done, 8 timeout, 9 ceded, 1 missed | 16.8, 27.2 | 28, 38 |
| | | 2 | 0.4 | 67, 117, 126 | 2.1 | None | 30 done | 15.9, 25.3 | 8, 8 |
| | | 3 | 0.4 | 67, 116, 122 | 2.1 | None | 30 done | 16.0, 25.6 | 7, 7 |
| | New | 1 | 20.1 | 83, 366, 547 | 2.6 | None | 21 done, 8 unplanned, 1 timeout | 16.8, 27.0 | 58, 57 |
| | | 2 | 0.2 | 64, 113, 124 | 2.1 | None | 30 done | 16.1, 25.9 | 6, 7 |
| | | 3 | 0.7 | 67, 119, 133 | 2.1 | None | 30 done | 16.4, 26.4 | 7, 9 |
| `panic` | Old | 1 | 18.3 | 120, 573, 706 | 16.7 | 155,214 operations (1.6%), 1,171 calls | 6 done, 20 ceded, 4 missed | 15.4, 22.8 | 13, 14 |
| | | 2 | 0.3 | 99, 293, 351 | 13.2 | None | 7 done, 21 ceded, 2 missed | 15.2, 22.0 | 12, 12 |
| | | 3 | 0.5 | 96, 234, 279 | 14.2 | None | 7 done, 22 ceded, 1 missed | 14.9, 21.9 | 8, 8 |
| | New | 1 | 0.2 | 116, 513, 613 | 5.6 | None | 10 done, 11 unplanned, 5 timeout, 4 ceded | 16.3, 23.8 | 21, 20 |
| | | 2 | 0.5 | 115, 370, 471 | 3.6 | None | 16 done, 11 unplanned, 3 timeout | 16.8, 24.6 | 26, 19 |
| | | 3 | 0.6 | 113, 564, 893 | 5.8 | None | 7 done, 15 unplanned, 3 timeout, 5 ceded | 17.2, 25.0 | 22, 27 |

The host disturbed the first three runs, so the old build's median in `panic` includes a bad host and the new build's does not.

- **`peak`:** the quiet runs have 113 and 119 ms against 117 and 116, on 0.7 more cores. The goal is 110 ms on 21 cores. In its one disturbed run, the new build
  had the worse order p99 and the better call p99, though the host took less from it.
- **`panic`, calls:** p99 is 3.6 to 5.8 s, against 13.2 and 14.2 in the old build's quiet runs. The goal is 2.5 s.
- **`panic`, orders:** p99 is 370 to 564 ms, against 234 and 293. The goal is 150. The typical order waits about 17 ms longer too.
- **`panic`, liquidations:** from a price to its last liquidation took up to 0.85, 0.70 and 0.90 s, against 0.48 and 0.34, and 0.85 on the disturbed host. The goal is 0.5 s.

## Where the new build's time goes

These are turn 2, the best of each scenario. Times are in ms, for the typical block and in brackets the slowest 1%. "Second" and "last" run from when the close
was due until that replica had finished the phase. A gateway needs two replicas.

| Phase | `peak`: its length | Second | Last | `panic`: its length | Second | Last |
|---|---|---|---|---|---|---|
| Logging the close | | 0.4 (1) | 0.6 (2) | | 0.4 (80) | 0.9 (87) |
| Committing it | 1.2 (6) | 1.6 (6) | 1.8 (6) | 1.4 (8) | 2.1 (82) | 2.3 (90) |
| The matching thread gets there | 1.4 (13) | 2.9 (10) | 4.0 (23) | 4.5 (367) | 5.8 (148) | 25.2 (454) |
| The close | 4.5 (12) | 7.4 (14) | 9.8 (34) | 16.2 (68) | 22.9 (177) | 51.5 (490) |
| Publishing | 0.4 (4) | 7.8 (15) | 10.9 (42) | 0.9 (17) | 24.5 (186) | 56.6 (491) |

The second replica had published after 8.8 (27) ms in turn 3 of `peak`, and after 13.5 (234) in the disturbed turn 1. In turn 1 of `panic` it was 23.0 (392).

| Cores | `peak`: our code | Kernel | Waited for | `panic`: our code | Kernel | Waited for |
|---|---|---|---|---|---|---|
| Planners | 7.7 | 0.3 | 12.6 | 6.3 | 0.2 | 14.6 |
| Matching threads and their workers | 2.3 | 0.2 | 1.3 | 3.9 | 0.3 | 3.1 |
| Archive, records, hashing and checkpoints | 2.4 | 0.2 | 2.6 | 3.5 | 0.2 | 2.9 |
| The rest of the replicas | 1.8 | 1.2 | 2.9 | 1.6 | 1.0 | 3.4 |
| Gateways | 1.6 | 3.1 | 2.7 | 1.3 | 2.1 | 3.7 |
| The generator and its checker | 2.0 | 2.8 | 3.5 | 2.2 | 1.9 | 7.0 |

A log syncs for a tenth of the time. The five replicas wrote 336 MB/s to disk in `peak`, and 415 in `panic`.

## What binds now

Measured:

- **In `peak`, the cadence is 99 of the 113 ms.** The second replica needs 8 ms for a typical block, of which the close is 4.5. Planners are still the largest user of cores, at 8.0 against a floor of 4.5.
- **In `panic`, orders wait for the matching thread to reach the close.** That was the last replica's longest phase in all 30 of the slowest blocks, in both runs whose tables we kept.
  The typical close takes 14 to 16 ms, as it did [at the baseline](where-the-time-goes.md) on another machine.
- **In `panic`, the leader logs its slowest closes about 80 ms after they are due.** In the baseline's table that was 1 ms.
- **In `panic`, calls wait for the planners.** 11 to 15 of the 30 windows ended because the planners had got no further, and planners wait for a core over twice as long as they run.
- **The generator is later in the new build's `panic`,** by about 10 to 15 ms each way. That is too little to explain the orders' p99.

Guesses, which no run has tested:

- The new build settles calls in windows that the old one ceded to orders, and orders probably pay for that, in the matching thread's time and in cores.
- Demand for cores comes in bursts, since threads wait for them while a quarter of the machine is idle on average. Replicas on machines of their own may do better.
