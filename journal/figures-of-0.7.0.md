# The figures of 0.7.0

These are the runs behind [the manual's figures](../docs/performance.md), and none is left out. Other entries have those of [the released rule for planners](giving-way-only-under-strain.md) in turns with 0.6.0,
and those on [separate machines](a-crash-on-separate-machines.md#the-releases-questions).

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

### Where `peak`'s time went

This is the run under `scripts/time_table.py`. [The baseline's table](where-the-time-goes.md) explains the phases and counts the limits: 55 ms for a typical order, 104 at p99, and 10 cores. This run had 71, 126 and 27.
Each cell is the ms from when a close was due until so many replicas had finished, for a typical block and at p99.

| Phase | Its length | The first | The second | Half | The fourth | The last |
|---|---|---|---|---|---|---|
| Logging the close | | 0.0 (1) | 0.4 (2) | 0.5 (2) | 0.7 (2) | 0.9 (4) |
| Committing it | 1.5 (4) | 1.8 (4) | 2.0 (5) | 2.1 (5) | 2.2 (5) | 2.3 (6) |
| The matching thread gets there | 2.6 (365) | 3.6 (21) | 4.2 (24) | 5.0 (35) | 6.4 (281) | 9.7 (569) |
| The close | 5.4 (15) | 8.4 (28) | 9.9 (30) | 11.2 (45) | 13.2 (287) | 17.4 (576) |
| Publishing | 0.5 (5) | 9.2 (28) | 10.7 (32) | 12.3 (49) | 14.5 (288) | 19.4 (579) |

Planners used 8.9 cores and waited for 6.7. A log synced for 10% of the time. In all 30 of the slowest blocks, the last replica's longest phase was getting to the close.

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
[The rule has since changed](giving-way-only-under-strain.md), in `d07eda5c`.

## The engine alone at `f02215bd`

This is `alone SCENARIO --no-calls --threads 6`, on three seconds of `climb`'s traffic at 5 million operations a second. The builds took turns, and the host took under 0.6 s from each pair.
Wall time is that of orders, prices, closes and their tails. CPU time adds settling, decoding, encoding and hashing.

| Build | Wall ms a block | CPU ns an operation | Of which orders, ns | Million operations a second |
|---|---|---|---|---|
| Baseline | 112, 109, 113 | 951, 946, 956 | 563, 559, 565 | 4.56, 4.69, 4.53 |
| New | 84, 85, 85 | 790, 804, 789 | 507, 514, 514 | 5.97, 5.93, 5.93 |

That is 0.76 of the wall time and 0.83 of the CPU time, against goals of 0.5 and 0.6. The engine alone now keeps up with that rate on this machine, and the baseline does not.

## Failures and overload at `f02215bd`

These ran once each on the same machine, in this order, and before `d07eda5c`. **The host took a tenth or more of the machine from the first six, so their waits say little about the build.**
They do show that every promise held there. `failover`, `backlog` and `rebuild` had 11.5 GB of state.

| Scenario | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Operations and calls refused | Late, ms | Longest gap, ms | Also |
|---|---|---|---|---|---|---|---|
| `overload` | 216 | 586, 1,381, 1,816 | 19.4 | 78%, 2.6% | 88, 60 | 527 | 1.43 million a second at first, then 0.78 to 1.21. One election |
| `peak-limp` | 284 | 133, 1,879, 1,979 | 23.2 | 7.5%, 5.1% | 44, 63 | 288 | One election. From the ninth second on, each second's p99 was 186 to 309 ms |
| `failover` | 364 | 106, 216, 330 | 43.4 | None | 28, 40 | 312 | Level after 44.9 s, at 3.6 times live speed |
| `backlog` | 246 | 153, 3,172, 3,525 | 32.8 | None | 65, 164 | 3,048 | Level after 32.9 s, at 6.6 times. Orders took 9 s from the kill to get under 300 ms |
| `frozen-leader` | 189 | 91, 452, 561 | 15.3 | None | 19, 36 | 526 | |
| `upgrade`, from the baseline | 426 | 98, 292, 392 | 60.0 | None, 17% | 47, 58 | 200 | The slowest order waited 1,088 ms. Rules 7 were activated after 111 s |
| `rebuild` | 0.4 | 69, 135, 189 | 15.7 | None | 4, 8 | 175 | Level after 29.6 s, at 8.0 times |
| `stampede` | 0.3 | 107, 2,680, 3,423 | 7.1 | 33%, 28% | 420, 457 | 138 | Bystanders' p99 was 1,138 ms, and 24% of their operations were refused |
| `mass-reconnect` | 0.1 | 85, 2,316, 2,729 | 4.6 | None | 28, 45 | 104 | Bystanders' p99 was 142 ms |

**`rebuild`'s calls are far slower than [in 0.5.0](figures-of-0.5.0.md),** where their p99 was 2.0 s. 78 of its 80 windows ended for lack of plans, long after the recovery too. One program takes nearly all of its calls.

## The released code, `fff2ccf0`

These ran once each, in this order, with no run to warm up. `core` had no `spins_per_us` in either build.

| Scenario | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Cores: replicas, all | Unplanned windows | Also |
|---|---|---|---|---|---|---|
| `thin-panic` | 2.2 | 105, 605, 686 | 11.1 | 15.3, 22.8 | 2 of 30 | 742 ms to the last liquidation. 35% of calls refused and 8% of operations rejected, for lack of margin |
| `peak-limp` | 3.0 | 71, 143, 163 | 5.0 | 14.9, 24.8 | 9 of 30 | One election. From the fifth second on, each second's p99 was 111 to 178 ms |
| `real-vaults` | 2.3 | 73, 137, 162 | 10.3 | 17.4, 27.0 | 20 of 30 | |
| `rebuild` | 1.5 | 69, 142, 218 | 29.2 | 14.5, 23.9 | 78 of 80 | Level after 28.7 s, at 5.9 times live speed |
| `failover` | 1.4 | 78, 168, 250 | 17.6 | 18.3, 27.8 | 57 of 60 | A gap of 192 ms. Level after 28.5 s, at 4.6 times. Most later seconds had a p99 of 120 to 150 ms |
| `vault-storm` | 0.9 | 68, 131, 162 | 22.3 | 16.1, 21.0 | 0 of 30 | 21 windows were ceded to orders |
| `hot-programs-2x` | 1.9 | 67, 123, 169 | 29.1 | 14.0, 24.4 | 0 of 30 | 26 were ceded. 17% of calls refused, as too much gas was queued |
| `peak-post-only` | 0.8 | 70, 125, 158 | 2.8 | 17.6, 27.2 | 13 of 30 | 20% of calls slipped |
| `core`, at `9c2c41f` | 0.5 | 68, 133, 149 | 2.1 | 10.4, 18.5 | | |
| `core` | 0.7 | 64, 112, 118 | 2.1 | 13.4, 23.1 | 0 of 30 | |
| `call-flood` | 0.7 | 64, 112, 153 | 11.7 | 8.3, 16.5 | 0 of 45 | Two seconds before the kill had 155 and 167 ms. A gap of 135 ms |
| `panic`, under `time_table.py` | 0.3 | 87, 197, 226 | 8.4 | 15.9, 23.6 | 15 of 30 | 459 ms to the last liquidation |
| `peak`, the same | 0.3 | 70, 124, 142 | 2.48 | 17.4, 26.8 | 6 of 30 | 8% of calls slipped |
| `secured-loans` | 14.0 | 77, 144, 175 | 13.0 | 16.6, 27.0 | 27 of 30 | |

- **The new rule has not cured `peak` on every host.** This one was quiet, and yet calls slipped, on as many cores as with the old rule. The baseline did not run here.
- **Nor has it cured `rebuild`,** whose calls were slower still than at `f02215bd`, on another machine. So giving way is not the only cause, and we have not found the other.

### Where the time goes

The cells are as in the table above. The limits are 55 and 104 ms for `peak`'s typical and slowest orders, and 56 and 106 for `panic`'s.

| Scenario | Phase | Its length | The first | The second | Half | The fourth | The last |
|---|---|---|---|---|---|---|---|
| `peak` | Committing the close | 1.4 (5) | 1.6 (7) | 1.9 (7) | 1.9 (7) | 2.0 (7) | 2.2 (9) |
| | The matching thread gets there | 2.5 (104) | 3.5 (17) | 4.0 (21) | 4.6 (29) | 5.4 (87) | 8.1 (208) |
| | The close | 5.1 (14) | 8.2 (22) | 9.4 (27) | 10.5 (36) | 12.1 (92) | 16.0 (218) |
| | Publishing | 0.5 (6) | 8.7 (22) | 10.1 (29) | 11.6 (38) | 13.6 (98) | 17.5 (218) |
| `panic` | Committing the close | 1.2 (6) | 1.3 (8) | 1.6 (8) | 1.7 (8) | 1.7 (9) | 1.9 (9) |
| | The matching thread gets there | 1.6 (112) | 2.7 (61) | 3.1 (65) | 3.3 (84) | 3.6 (120) | 4.5 (202) |
| | The close | 12.6 (52) | 14.0 (81) | 15.2 (91) | 16.5 (110) | 17.9 (150) | 20.3 (210) |
| | Publishing | 0.7 (8) | 14.9 (83) | 16.1 (97) | 17.7 (118) | 19.0 (152) | 21.7 (213) |

| Cores used, and waited for | `peak` | `panic` |
|---|---|---|
| Planners | 9.5, 5.6 | 5.7, 4.4 |
| Matching threads and their workers | 2.6, 1.9 | 4.1, 2.1 |
| The rest of the replicas | 5.2, 5.3 | 6.1, 4.7 |
| Gateways | 4.4, 4.6 | 3.4, 2.4 |
| The generator and its checker | 4.7, 5.9 | 3.9, 4.4 |

A log synced for 10% of the time in both. In 29 of each run's 30 slowest blocks, the last replica's longest phase was getting to the close. 11 and 12 of them followed a boundary, where chance gives 3.

## What binds

| Missed goal | What binds |
|---|---|
| `peak` | Cores. [Planners take 8.5 against a floor of 4.5](where-the-time-goes.md#what-follows), and [plans have 60 ms to spare](giving-way-only-under-strain.md#what-they-show) |
| `panic` | [Cores for planning](what-orders-can-spare.md#what-binds-now) on one machine, and [the time for settling](a-crash-on-separate-machines.md#what-they-show) on separate ones |
| `thin-panic` | [Serial matching of makers at their limits, and finding short pools](waves.md#what-is-left) |
| `hot-programs` | [Cores for planning, and a window of 55 to 110 ms](what-orders-can-spare.md#what-binds-now) |
| `real-vaults`, `secured-loans`, and the calls of `rebuild` and `failover` | Most windows end for [lack of plans](#the-released-code-fff2ccf0). Nobody has measured why |
| `vault-storm`, `hot-programs-2x` | Most windows are [ceded to orders](#the-released-code-fff2ccf0). Nobody has measured why |
| A backlog of calls | [Settling, at 3.3 µs a call](planning-cost.md#how-far-to-plan) |
| The engine alone | [Accepting, and then the hot market's filing](quick-codecs.md#figures) |
| `climb`, and its fall | Nobody has measured the ceiling's cause. We [infer](a-crash-on-separate-machines.md#the-releases-questions) that the fall is a pause for the archive |
| `overload` | On one machine, [the excess takes the engines' cores](overload.md#with-five-staged-engines-on-one-machine) |
| `peak-web`, and a signed action's cost | [The gateways' cores](sockets-on-the-poll-loops.md#what-binds) |
| `all-web` | Nobody has measured it. We [suspect](a-crash-on-separate-machines.md#the-releases-questions) the largest makers' single sockets |
| `stampede` | [The first queue must take a burst of 600 ms](crowds.md#what-each-change-gains) |
| The orders of `rebuild` and `failover`, `backlog`, `upgrade`, `frozen-leader`, `peak-limp`, and the calls of `mass-reconnect` | Nobody has measured it on this code |
