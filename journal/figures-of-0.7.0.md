# The figures of 0.7.0

These are all the runs behind [the manual's figures](../docs/performance.md). None is left out.

## How they ran

Each table is from one new 32-core AMD EPYC virtual machine of CPU family 25, with 128 GiB, that ran nothing else. Five replicas, the gateways and the load shared it.
The builds came from `cargo build --release --locked -p kestrel`, and 60 GB of memory was touched meanwhile. Each scenario had `spins_per_us = 111` added, and no other change.
The baseline is release 0.6.0, `55f14f09`.

"Stolen" is the processor time that the host took in the timed run. "Late" is how late the generator sent and read at p99. A window ends as "unplanned" when the leader or its followers have no plans for the next calls.
Unless a row says otherwise, no promise broke, and nothing was refused or unanswered.

## `peak`, `panic` and `thin-panic` at `7789bd1a`

The builds took turns. The baseline went first in the first and third turns.

| Scenario | Build | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Cores: replicas, all | Late, ms | Also |
|---|---|---|---|---|---|---|---|
| `peak` | Baseline | 0.5 | 67, 116, 125 | 2.1 | 16.1, 25.6 | 7, 7 | No call slipped |
| | | 0.6 | 67, 116, 122 | 2.1 | 16.1, 25.6 | 7, 7 | None |
| | | 0.4 | 67, 117, 128 | 2.1 | 16.1, 25.5 | 6, 7 | None |
| | New | 0.4 | 69, 119, 133 | 2.9 | 17.2, 26.9 | 7, 11 | 16% of calls slipped |
| | | 1.8 | 72, 130, 154 | 4.9 | 17.3, 27.3 | 9, 13 | 57% |
| | | 2.1 | 73, 130, 147 | 5.1 | 17.4, 27.5 | 9, 13 | 48% |
| | New, under `time_table.py` | 0.9 | 71, 126, 151 | 3.5 | 17.2, 27.1 | 8, 12 | 33% |
| `panic` | New, to warm up | 0.6 | 83, 183, 219 | 10.0 | 15.5, 23.3 | 4, 7 | 428 ms from a price to its last liquidation |
| | Baseline | 0.4 | 96, 294, 370 | 13.6 | 15.0, 21.8 | 6, 8 | 387 |
| | | 0.6 | 95, 231, 261 | 12.7 | 15.0, 21.9 | 7, 9 | 438 |
| | | 7.0 | 105, 381, 477 | 16.8 | 15.2, 22.4 | 12, 10 | 808 |
| | New | 0.7 | 85, 195, 248 | 10.2 | 15.7, 23.8 | 4, 7 | 483 |
| | | 0.2 | 85, 212, 277 | 5.8 | 16.4, 24.0 | 6, 7 | 582 |
| | | 3.0 | 87, 225, 295 | 11.6 | 15.4, 23.6 | 5, 7 | 459 |
| `thin-panic` | Baseline | 0.8 | 137, 902, 995 | 16.0 | 14.8, 21.7 | 8, 9 | 1,078 ms; 48% of calls refused |
| | | 0.5 | 134, 1,830, 1,923 | 16.3 | 14.9, 21.7 | 13, 10 | 1,267; 50%, and 5.4% of operations for overload |
| | | 0.7 | 139, 959, 1,048 | 15.6 | 15.0, 22.0 | 8, 8 | 1,108; 49% |
| | New | 0.7 | 110, 804, 888 | 11.7 | 15.7, 23.6 | 12, 12 | 893; 35% |
| | | 0.3 | 99, 382, 511 | 11.7 | 15.4, 23.0 | 6, 9 | 753; 35% |
| | | 0.9 | 110, 674, 740 | 12.7 | 15.5, 23.5 | 16, 15 | 974; 38% |

In `thin-panic`, both builds rejected 8% of the operations for lack of margin. That was the only reason for which the new one refused calls.

**The crashes had improved, but `peak` had regressed:** its calls missed a goal that the baseline meets.

## What made `peak` worse

`7789bd1a` added [the window's fourth rule](what-orders-can-spare.md#the-rules), which had been timed only on `panic` and `hot-programs`. So it ran in turns with its parent, `3e399c39`.
We first suspected that each replica now has four planners on this machine, and not eight. So both also ran with `--planners 8`.

| Build | Planners | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Replicas' cores | Unplanned windows, of 30 |
|---|---|---|---|---|---|---|
| Without the rule | 4 | 11.6 | 74, 130, 146 | 2.9 | 16.7 | 20 |
| | | 0.7 | 68, 119, 131 | 2.1 | 16.2 | 2 |
| | | 4.8 | 78, 147, 177 | 4.2 | 16.7 | 19 |
| | 8 | 3.9 | 70, 126, 142 | 2.1 | 16.6 | 1 |
| | | 8.7 | 79, 160, 213 | 3.0 | 17.0 | 16 |
| | | 1.3 | 66, 117, 132 | 2.1 | 16.3 | 0 |
| With it | 4 | 1.7 | 71, 124, 139 | 5.0 | 17.1 | 23 |
| | | 0.4 | 68, 121, 142 | 2.6 | 17.0 | 6 |
| | | 3.6 | 72, 129, 148 | 5.1 | 17.0 | 18 |
| | 8 | 3.1 | 72, 130, 156 | 3.8 | 17.3 | 15 |
| | | 4.9 | 77, 143, 191 | 5.6 | 17.7 | 26 |
| | | 4.5 | 72, 130, 149 | 3.7 | 17.5 | 18 |
| `panic`, with it | 8, to warm up | 2.2 | 86, 234, 307 | 10.0 | 15.6 | 9 |
| | 8 | 0.8 | 88, 223, 278 | 9.5 | 15.9 | 10 |
| `hot-programs`, with it | 8 | 2.2 | 75, 150, 189 | 8.5 | 17.6 | 22 |
| | 4 | 9.0 | 73, 138, 186 | 10.4 | 16.8 | 23 |

**The guess was wrong, and the rule is most of the cause.** With it, none of ten runs of `peak` had its calls within 2.5 s. Without it, the three runs that lost under 4 s all had.
