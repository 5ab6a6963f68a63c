# After the second speed work, in turns with the baseline

In `panic`, calls wait half as long as at [the baseline](baseline-of-0.7.0.md), and the slowest orders somewhat longer than in its one quiet run. `hot-programs` is level with it.
**The host disturbed every run of `peak` and `thin-panic`, so those show no gain and no loss.** No run met its goal.

## How they ran

The old build is `ed0ae795`. All builds came from `cargo build --release --locked -p kestrel`. Each scenario had `spins_per_us = 111` added, and no other change.
Each table is from one new 32-core AMD EPYC virtual machine of family 25 that ran nothing else. No run is left out, and none broke a promise or left a request unanswered.
"Stolen" is the processor time that the host took in the timed run.

## `panic` and `hot-programs`

The new build is `33ecfef3`. "Patched" adds [the window's fourth rule](what-orders-can-spare.md#the-rules), which has since been adopted. The turns ran old, new, patched; then patched, old, new; then new, patched, old.

| Scenario | Build | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Price to last liquidation, ms | Operations and calls refused |
|---|---|---|---|---|---|---|
| `panic` | New, to warm up | 224.9 | 258, 1,750, 1,974 | 19.4 | 1,969 | 37%, 8.3% |
| | Old | 132.6 | 178, 1,652, 1,777 | 21.1 | 1,238 | 7.4%, 2.5% |
| | | 0.3 | 95, 222, 323 | 12.5 | 453 | None |
| | | 22.6 | 108, 524, 613 | 15.7 | 717 | None |
| | New | 9.4 | 94, 263, 355 | 6.8 | 529 | None |
| | | 0.3 | 96, 255, 310 | 6.1 | 632 | None |
| | | 0.3 | 96, 265, 315 | 5.7 | 616 | None |
| | Patched | 0.4 | 85, 201, 292 | 8.0 | 460 | None |
| | | 0.1 | 83, 200, 248 | 7.0 | 498 | None |
| | | 0.1 | 82, 205, 253 | 6.1 | 551 | None |
| `hot-programs` | Old | 0.3 | 74, 134, 167 | 4.0 | | None |
| | | 0.3 | 75, 138, 180 | 4.6 | | None |
| | | 0.3 | 74, 146, 218 | 4.5 | | None |
| | New | 0.3 | 71, 138, 164 | 4.7 | | None |
| | | 0.1 | 71, 136, 166 | 3.3 | | None |
| | | 3.2 | 74, 142, 179 | 7.8 | | None |
| | Patched | 0.2 | 70, 132, 167 | 3.8 | | None |
| | | 0.8 | 73, 143, 183 | 5.0 | | None |
| | | 2.3 | 74, 145, 168 | 7.2 | | None |

## `peak` and `thin-panic`

The new build is `da0d67d1`, without the patch. The old one went first in each turn. Time ran out in the third turn, so **only the old build's `peak` has three runs.**
`peak-web`, `vault-storm` and `real-vaults` did not run. The old build's first `thin-panic` had the only election.

| Scenario | Build | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Price to last liquidation, ms | Operations and calls refused |
|---|---|---|---|---|---|---|
| `peak` | New, to warm up | 261.2 | 762, 2,916, 3,369 | 26.2 | | 12%, 8.1% |
| | Old | 162.9 | 164, 1,398, 1,610 | 21.0 | | 2.6%, 1.6% |
| | | 15.3 | 84, 204, 251 | 4.3 | | None |
| | | 69.8 | 102, 597, 863 | 11.7 | | None |
| | New | 34.4 | 84, 245, 361 | 8.8 | | None |
| | New, under `scripts/time_table.py` | 27.4 | 83, 186, 235 | 4.8 | | None |
| `thin-panic` | Old | 158.4 | 296, 2,429, 2,593 | 24.0 | 2,783 | 38%, 63% |
| | | 97.4 | 156, 2,637, 2,808 | 21.9 | 2,985 | 22%, 64% |
| | New | 129.9 | 259, 2,035, 2,255 | 16.0 | 1,347 | 24%, 43% |
| | | 18.4 | 109, 1,728, 1,961 | 10.9 | 1,244 | 9.8%, 36% |

## What they show

Measured:

- **The patch by itself takes about 55 ms from `panic`'s order p99,** and 12 from its p50. Calls were 0.3 to 1.2 s slower in each turn, though the ranges overlap.
- **The three builds' ranges overlap in `hot-programs`.** Its [earlier 370 to 442 ms](thin-panic-hot-programs-and-a-limping-leader.md) is gone.
- **`thin-panic` still refuses for overload.** Its best run is worse than an earlier build's with about as much stolen, on another machine: 1,728 ms and 10.9 s, against 1,464 and 3.3.
- **In the `peak` with a table of phases,** the second replica had published 14.5 ms after a typical close was due, and 60 ms at p99. The close took 6 ms.
  In all 30 of the slowest blocks, the last replica's longest phase was reaching the close. Planners used 8.0 of the run's 26 cores.

Guesses, which no run has tested:

- [Waves](waves.md) may be why `thin-panic`'s liquidations ended in half the time. The host also took less from the new build.
- Calls in `hot-programs` may suffer more from a busy host than at the baseline. Both runs that lost over 2 s had over 7 s, but no run of the old build lost as much.
