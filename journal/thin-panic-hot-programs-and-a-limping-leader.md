# `thin-panic`, `hot-programs` and `peak-limp`, in turns with the baseline

Against [the baseline](baseline-of-0.7.0.md), `peak-limp` is much better. **`hot-programs` is worse for the slowest orders, and no better for calls.**
In `thin-panic`, calls are much quicker, but **orders wait longer, and every run refuses some.**

## How they ran

The old build is `ed0ae795` and the new one is `dee0d389`, both from `cargo build --release --locked`. They ran in turns, old first, on one 32-core
AMD EPYC virtual machine of family 25 that ran nothing else. Settings were the defaults. Each scenario had `spins_per_us = 111` added, and no other change.
Each turn ran `hot-programs`, `peak-limp` and `thin-panic`, in that order, without `scripts/time_table.py`. The machine was new, nothing warmed it, and no run is left out.

## Every run

None broke a promise or left a request unanswered. Each run of `peak-limp` had one election, and no other had any. "Stolen" is the processor time that the host
took in the timed run. "Late" is how late the generator sent and read at p99.

| Scenario | Build | Turn | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Operations and calls refused | Windows | Cores: replicas, all | Late, ms |
|---|---|---|---|---|---|---|---|---|---|
| `thin-panic` | Old | 1 | 6.2 | 129, 1,440, 1,737 | 16.0 | 13%, 52% | 6 done, 3 timeout, 11 ceded, 10 missed | 16.2, 22.9 | 14, 10 |
| | | 2 | 1.3 | 117, 660, 748 | 16.3 | None, 49% | 7 done, 1 timeout, 17 ceded, 5 missed | 14.5, 21.0 | 7, 9 |
| | | 3 | 0.4 | 112, 788, 913 | 16.8 | None, 51% | 7 done, 21 ceded, 2 missed | 13.7, 20.4 | 6, 8 |
| | New | 1 | 0.5 | 104, 1,252, 1,386 | 3.1 | 6.0%, 49% | 28 done, 1 timeout, 1 unplanned | 13.8, 20.9 | 22, 23 |
| | | 2 | 0.4 | 109, 1,201, 1,324 | 7.2 | 5.4%, 30% | 18 done, 10 ceded, 2 unplanned | 15.8, 22.9 | 21, 18 |
| | | 3 | 15.7 | 106, 1,464, 1,560 | 3.3 | 11%, 47% | 27 done, 3 timeout | 14.1, 21.6 | 26, 19 |
| `hot-programs` | Old | 1 | 0.5 | 76, 147, 187 | 9.4 | None | 2 done, 12 timeout, 16 ceded | 17.8, 26.9 | 11, 14 |
| | | 2 | 1.6 | 76, 142, 184 | 4.3 | None | 10 done, 20 timeout | 17.8, 26.9 | 9, 13 |
| | | 3 | 0.8 | 75, 145, 198 | 4.8 | None | 2 done, 26 timeout, 2 ceded | 18.0, 27.1 | 9, 13 |
| | New | 1 | 9.4 | 81, 375, 500 | 10.7 | None | 3 done, 7 ceded, 20 unplanned | 17.3, 27.0 | 13, 31 |
| | | 2 | 1.7 | 84, 370, 468 | 5.7 | None | 8 done, 2 timeout, 20 unplanned | 18.7, 27.9 | 14, 38 |
| | | 3 | 14.6 | 80, 442, 587 | 9.3 | None | 8 done, 5 timeout, 6 ceded, 11 unplanned | 17.6, 27.3 | 19, 47 |
| `peak-limp` | Old | 1 | 1.6 | 84, 156, 172 | 13.2 | None | 2 done, 5 timeout, 23 ceded | 14.0, 23.2 | 5, 8 |
| | | 2 | 1.1 | 85, 156, 166 | 14.9 | None | 2 done, 7 timeout, 21 ceded | 13.2, 22.1 | 6, 8 |
| | | 3 | 0.3 | 96, 164, 187 | 23.0 | None | 2 done, 6 timeout, 22 ceded | 10.9, 19.6 | 3, 6 |
| | New | 1 | 1.0 | 69, 157, 226 | 2.7 | None | 23 done, 7 unplanned | 14.8, 24.6 | 4, 7 |
| | | 2 | 1.3 | 67, 143, 180 | 2.2 | None | 29 done, 1 unplanned | 14.8, 24.6 | 4, 7 |
| | | 3 | 2.0 | 68, 151, 225 | 2.2 | None | 29 done, 1 unplanned | 14.7, 24.4 | 4, 7 |

## What they show

Measured:

- **`thin-panic` misses its goal of 200 ms by six times.** In quiet runs, order p99 is 1,201 and 1,252 ms against 660 and 788. Those runs refused 5 to 6% of operations
  for overload, where the old build's refused none. The old build did refuse in its first run, and in both of its runs at the baseline, whose p99 was 1,300 and 1,439 ms.
- **Its calls' p99 fell from 16 s to between 3.1 and 7.2 s,** and more calls commit: 48,000 to 51,000, against 32,000 to 36,000. Over nine in ten of the refused calls lacked margin,
  and 7 to 8% of operations were rejected for that, in every run. From a price to its last liquidation took up to 1.1 s in the quiet runs of both builds.
- **`hot-programs` misses its goal of 125 ms by three times.** The host took more from the new build's runs, but that is not the whole cause. In turn 2 it took 1.6 and 1.7 s,
  and order p99 was 142 ms for the old build and 370 for the new. The longest gap between acknowledgements was 438 to 516 ms, against 116 to 150.
- **Its calls wait for the planners.** They ended 11 to 20 of the new build's 30 windows. The ranges of call p99 overlap, and no run of either build is within 2.5 s.
- **In `peak-limp`, call p99 fell from between 13 and 23 s to between 2.2 and 2.7 s.** One run in three is over the limit of 2.5 s.
- **Its orders recover within four seconds.** From the fifth on, the typical second's p99 is 111 ms, and the runs' worst are 134, 116 and 130. The old build stayed near 155 ms
  for at least 15 seconds. The new build's third second is worse, at 188 to 240 ms, so the whole run's p99 gains little and its p99.9 is higher.

Guesses, which no run has tested:

- In `hot-programs` and `thin-panic`, as in `panic`, settling may now hold the matching thread while orders wait. We have no table of phases for these runs.
- The slow third second of `peak-limp` is probably the change of leader.
