# What planning costs, and how far to plan

## The problem

Five replicas' planners took 8.5 of `peak`'s 26 busy cores, against a floor of 4.5. A backlog drained at no more than 30,000 calls a block, and a flood had each call planned 1.4 times.

## The floor is higher than we thought

The floor of 4.5 cores counts a call's 60 µs on an idle core. On a full machine that core's other hardware thread is busy too.
On five replicas on a 32-core AMD EPYC, planners used 6.1 to 6.3 cores at `spins_per_us = 55` on a quiet host, and at 111 they used 8.7 to 9.8 and still fell behind.
So the load's own loop takes at least 5 cores there and probably over 6, and everything else about 3. Only those 3 are ours to save.

A quicker interpreter would shorten the loop at equal `spins_per_us`. But a scenario that measures that number would raise it to match, and gain only on the first row below. We did not try one.

This is the rest, for one block of `peak` with no loop, from `perf` on `alone` with four planners. The machine was a busy Intel Xeon.

| Part | ms |
|---|---|
| The programs' other instructions | 138 |
| Forecasting, listing and storage | 117 |
| Starting instances | 65 |
| Suspending and resuming for host calls | 49 |
| Decoding and answering those | 43 |
| Valuing accounts, and the rest | 42 |

No function has over 6%. Most of the hottest instructions are cache misses and locked operations.

## A copy of the code for each planner lost

`wasmi` takes spin locks on a program's engine at each start and each resume, and all copies of a program share that engine. Those locks were about 8% of the profile, and a holder that loses its core makes the others spin.
So each planner compiled its own copy of the code that it ran most, and loaded its next calls ahead. [The patch](planners-own-code.patch) has that.

| Planning a block in `alone`, ms, side by side | Shared code | Own copies |
|---|---|---|
| Four planners, no loop; this includes compiling | 605, 609, 609 | 611, 688, 612 |
| Eight planners, `spins_per_us = 20` | 871, 809, 788 | 789, 790, 791 |

The locks left the profile, but the total did not clearly fall. That machine was so busy that few planners ran at once, and all its cores share one cache. An EPYC may differ.

Two more options were only reasoned. Answering host calls without suspending could save at most a ninth of the table, and would state each one's gas twice. Using an instance again could save a seventh, but `wasmi` cannot shrink a memory,
and a fresh instance is what keeps calls apart.

## A second look found little more

We counted and profiled again, in `alone` on the same busy Xeon. None of this has run on a full cluster.

| Suspect | Finding |
|---|---|
| Calls that are planned twice | None. With four planners and no backlog, each call of `peak`, `hot-programs` and `panic` ran exactly once |
| The interpreter's dispatch | Its steps already jump straight to each other, and an addition or a multiplication is five instructions. Only fused steps would shorten the load's loop, and those need an interpreter of our own |
| Starting instances | About a fifth of all but the loop. `wasmi` makes an entry for each of a program's 43 to 251 functions. The programs' library grows the memory at its first allocation, so no instance ends in a state that could be reset |
| Suspending for host calls | About 8% of all but the loop, of which answering in place might save half. Not built |
| Packing a script's memory twice | 1%. It is now packed only when its call parks |
| Cold blocks from the allocator | See below |

Each call takes and frees dozens of blocks, and the hottest instruction in planning was the allocator's load of a free block's link. [A patch](last-freed-blocks.patch) gives each thread a short stack of the blocks that it freed last.
One build switched that and the planners' own code on and off at random for each slow block, with next to no loop. These are the ratios of planning's CPU time in two series, each good to about 0.03.

| Change | `peak` | `hot-programs` | `panic` |
|---|---|---|---|
| The stack of freed blocks | 0.86, 0.89 | 0.94, 0.93 | 0.83, 0.87 |
| Own copies of code, with one or two planners | 1.00, 1.05 | 1.01, 1.01 | 1.07, 1.00 |

The stack was switched off inside the wrapper, so these ratios leave out the wrapper's own cost. With the loop, the gain would be about a twentieth of planning, or 0.4 of `peak`'s 26 cores.
It is an unsafe allocator under every thread of every node, so it stays a patch until a full cluster has shown that it costs the others nothing.

## How far to plan

A call that slips reads another boundary, so its plan is lost. Planning each call once therefore means planning no more than will settle. All replicas must plan equally far, or a follower would interpret what its leader had planned.
So the *horizon* goes by the log's counts. Going by a replica's own speed, as the prototype did, lost for that reason.

| With an endless queue | Before | Now |
|---|---|---|
| Planned for each call that settles, in even windows | 1.25 | 1.06 |
| Blocks until the plan follows a window that has shrunk to a quarter | 14 | 3 |
| The first block after an outage, in recent blocks | 2 | 4 |
| Its growth while all that is planned settles | 2, 2, 2 | 1.25, 2, 4 |
| The block's gas ends it, at `peak`'s 129,000 a call | At 30,900 calls | Never |

These are the rule's own arithmetic, which its tests count. The price is one block at the start of a flood that is planned four times too far, where it was twice.
The average gas that a large block may use rose from 120,000 to 250,000 a call. It binds only trials and plans, so no result changes. Planners also [skip their rests](giving-way.md) for a backlog.

We replayed the seal in `alone`, with one second of 150,000 calls amid `peak`'s, on a Xeon with a load of 140. The first three blocks of the backlog settled 35,500 to 37,300, 39,200 to 43,000 and 40,400 to 42,700 calls in three runs.
Each ended at the window's time, at about 3.3 µs a call. So the goal of 45,000 was missed there, and what binds now is the speed of settling.

Plans are always ready in that replay. A real drain of 45,000 also needs about 3.6 s of planning, so five free cores, and we have not timed it on a replica. Five replicas on one machine do not have them.

We later added up the CPU time of such a block in `alone`, with `peak` at 45,000 calls a second, `spins_per_us = 111`, five planners and three engine threads, on a Xeon with a load of 50. In ten blocks, planning took 3.9 to 4.1 s
and all the rest 1.2 to 1.3 s, which seven cores have room for. Settling and sealing took 133 to 191 ms over the three threads, against a window of 130. So the window binds before the planners do.
