# A window takes what orders can spare

## The problem

After [the window in the matching thread's own time](own-time-window.md), the order p99 was worse than at the baseline: 370 to 564 ms against 234 to 293 in [`panic`](peak-and-panic-after-the-first-speed-work.md),
and 370 to 442 against 142 to 147 in [`hot-programs`](thin-panic-hot-programs-and-a-limping-leader.md). The time was in followers reaching their closes, and nobody knew why.

We logged, for each boundary and replica, how many calls had plans, how many were interpreted, and the matching thread's time on a core and in the queue for one. Later runs also logged when each gateway had each block.
One binary held all options behind switches. Neither they nor the instruments were kept.

Five replicas and the load ran on one 32-core AMD EPYC, without link-time optimisation, at `spins_per_us = 111`. `hot-programs` ran for 18 or 20 s, and `peak` for 15. **Each figure is one run,** and the host took from 0.2 to 218 s from a run.
No run broke a promise. On each of four machines the first run of `panic` was the worst, or nearly so. We think that the guest was touching its memory for the first time, so those runs have a star.

## Three causes

**1. Followers were told to settle what they had not planned.** The leader gives no feed, so it has the most cores to spare, and it alone chose the count. This is one boundary of `hot-programs`, with 9,461 calls, although the leader stopped soon after its last plan. The host took 51 s from that run.

| Replica | Calls that it ran without a plan | Settling, ms | The next block left, ms after the boundary's close |
|---|---|---|---|
| Leader | 11 | 96 | 174 |
| Follower | 9 | 94 | 183 |
| Follower | 10 | 114 | 209 |
| Follower | 199 | 199 | 292 |
| Follower | 272 | 279 | 364 |

Each such call cost about half a millisecond, since the matching thread also helps to plan its neighbours. The old window had hidden this, because it seldom got as far as the leader's plans.
The rule that let a block's last sixteenth go unplanned made it worse: that is 940 calls.

**2. A window that began late still took 130 ms.** In a crash's first seconds the matching thread is full, so all of that stayed in the orders' backlog.

**3. Planners took cores just when orders lacked them.** A late plan left the idle class and skipped its rests, and in a crash every plan is late. The baseline planned less there, by accident of its short windows: its planners waited for 7.5 cores, and not 14.7.
Five replicas also had 40 planners on 32 cores. One that waits for a core leaves a gap, and a seal can only take the calls before it.

## The rules

1. **Followers tell the leader how far they have planned,** after each close. For each call beyond the faster half of them, the trial adds that call's planning time to its own clock. Such calls and the leader's own unplanned ones may make orders 10 ms late.
   A replica of 0.6.0 tells nothing, and is left out.
2. **A window ends in time for its orders** to have run by 145 ms after the close's commit, or by the next close in a flood. Calls keep 42 ms. This replaced the 130 ms of own time, and the rule for an executor that is far behind twice.
3. **Replicas on one host share its cores** when they count their planners, and all planners start 120 ms after the close. That replaced an even pace, at which further planners joined one by one.

A fourth rule came later, once [three runs in turns](after-the-second-speed-work.md) had shown its gain. For a second after orders alone have made a block slow, a late plan gives way like any other, and planners rest twice as long as each block takes, up to 75 ms.
The warden also leaves a thread in the idle class down to 10% of a core, and not 30%. That rule made `peak` worse, and [has been replaced](giving-way-only-under-strain.md).

## Both sides of the trade

Each table is one machine. "Taken" is the processor time that the host took.

| The second machine | `hot-programs`: order p99, ms | Call p99, s | Taken, s | `panic`: order p99, ms | Call p99, s | Taken, s |
|---|---|---|---|---|---|---|
| The baseline, `ed0ae795` | 135 | 4.7 | 0.3 | 334 | 14.0 | 1.0 |
| Rules 1 and 2 | 216 | 6.8 | 0.3 | 744\* | 7.0 | 0.2 |
| Rules 1 to 3 | **130** | **3.2** | 0.2 | | | |
| Rules 1 to 3, niceness -10 for a replica's order path, and the log waits only 100 ms for the leader's executor | | | | 530 | 4.7 | 0.5 |
| Rules 1 and 2, that niceness, planners always idle, and all followers but one must have plans | 140 | 7.3 | 1.3 | 345 | 6.3 | 1.1 |
| Rules 1 and 2, that niceness, and no idle class | 164 | 4.6 | 0.2 | | | |

The run of 216 ms was the machine's first, and its second and third seconds set that figure.

| The third machine; all have rules 1 to 3 | `hot-programs`: order p99, ms | Call p99, s | Taken, s | `panic`: order p99, ms | Call p99, s | Taken, s |
|---|---|---|---|---|---|---|
| Nothing more | | | | 333 | 8.6 | 6.8 |
| Always idle down to 10% of a core, and long rests | 153 | 15.1 | 98 | 1,551\* | 19.5 | 89 |
| The same, but a late plan skips short rests | 117 | 7.8 | 0.2 | | | |
| Always idle, long rests, all followers but one, 120 ms for 145, and niceness -3 for replicas and gateways | | | | **179** | 11.3 | 0.5 |
| Long rests, of which a late plan skips the short ones, and all followers but one | 132 | 5.7 | 2.6 | 270 | 13.2 | 21.5 |

With planners always idle and long rests, `thin-panic` had 581 ms and 10.6 s and refused no operation, on a quiet host. `peak` had 205 ms and 14.6 s, while the host took 110 s.
So giving way is right in a crash, where calls miss 2.5 s in any case, and wrong on a hot vault, where it costs calls 4 s to gain orders 13 ms. Rule 4 tries to tell the two apart.

| The fourth machine | `hot-programs`: order p99, ms | Call p99, s | Taken, s | `panic`: order p99, ms | Call p99, s | Taken, s |
|---|---|---|---|---|---|---|
| Rules 1 to 3 | 151 | 5.3 | 0.6 | 301 | 11.0 | 1.4 |
| With rule 4 from a block of 40 ms, and the warden at 30% | 136 | 8.5 | 4.6 | 458\* | 14.7 | 6.2 |
| The same with the warden at 10%, and 125 ms for 145 | | | | **190** | 12.3 | 4.4 |

With the middle row, `thin-panic` had 863 ms and 12.5 s and refused no operation, and `call-flood` had 112 ms. `peak` had 237 ms and 12.5 s, while the host took 88 s.

## What we chose

Rules 1 to 3 bring the order p99 back to about the baseline's, and no lower: 130 and 151 ms against 135 to 147 in `hot-programs`, and 301 and 333 against 234 to 334 in `panic`.
Calls are about level with the baseline in the first, and take 8.6 and 11 s against 14 in the second. **That is worse for `panic`'s calls than the 3.6 to 5.8 s of the long window, and no goal is met.**
`peak`, `thin-panic`, `real-vaults` and `vault-storm` were not run with just these rules.

Both runs of `panic` under 200 ms had planners that truly gave way, and a shorter window. So rule 4 was the next step. But at 40 ms it also seems to have set in on the hot vault, whose calls it slowed.
It therefore takes 50 ms, and keeps 145. So it took `panic` from 255 to 265 ms down to 200 to 205, and cost its calls 0.3 to 1.2 s. `hot-programs` did not change.

## What lost

| Option | Why |
|---|---|
| Niceness -10 for a replica's order path | Matching threads waited for 0.4 cores and not 1.1, but gateways and the generator lost as much: it sent and read 30 to 60 ms late. It also needs a privilege |
| Requiring plans on all followers but one | It showed no gain that we could tell from the rest, and two limping followers would hold back all calls |
| Sealing at the count that followers have settled | Reasoned only. Between sites it costs a round trip in each window, whereas plans are known beforehand |
| A hard stop at the followers' count | Reasoned only. Followers without planners would stop all calls |
| Shortening the log's wait for the leader's executor | In its one run the executor was never that late, so it showed nothing |

## Wrong guesses

- **That the matching thread was paused for a starved archive.** It never was, in any run that logged it.
- **That the idle class had caused the loss.** A late plan leaves it, and the runs without it were no better.
- **That rules 1 and 2 would be enough.** Alone they left `panic` no better. Cores matter more there than the window's length.
- **That gateways had a queue of their own in a crash.** They mostly had each block within a few milliseconds of the second replica. The rest of the wait seems to be requests that miss their block: the leader had up to 1.4 MB left at a close.

## What binds now

- **`hot-programs`: cores for planning.** Five replicas need over 9 of the 32, and everything else takes 17. Once calls slip, replicas that are ahead plan up to half as much again as settles, and that work is lost.
- **Its window.** 15,000 calls take 55 to 110 ms to settle, and the orders that waited take 25 to 30 more. An order p99 of 125 ms needs the seal by about 90.
- **`panic`: the first four seconds of the crash.** Matching, the gateways and the generator want nearly the whole machine then, so planning falls about 40,000 calls behind. No rule for the window can give calls 2.5 s there.
