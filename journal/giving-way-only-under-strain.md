# Giving way only under strain

## The problem

[In turns with 0.6.0](figures-of-0.7.0.md), `peak` had regressed. Its call p99 was 2.6 to 5.1 s against 2.1, and its order p99 119 to 130 ms against 116.
Most of that came with [the window's fourth rule](what-orders-can-spare.md#the-rules), which also takes 55 ms from `panic`.

## How we looked

[One binary](giving-way-only-under-strain.patch) held all options behind switches. It logged how long each block took to leave, whether the replica was strained, when each plan was done, and how much of it was ready at its window.
Five replicas and the load ran on one 32-core AMD EPYC of family 25, in a release build, at `spins_per_us = 111`. Each row below is one run, in the order of the first column. None broke a promise or refused anything.
**The host was quieter than in the runs that showed the regression, and the unchanged build passed on it.** It grew noisier from run 10 on. So the plans' margin says more here than the call p99 does.

| Switch | Meaning |
|---|---|
| Average | Strain lasts while the running average of blocks, each a quarter of it, is 25 ms or more. Otherwise it lasts for a second after one block of 50 ms |
| 30% | The warden returns a thread that gets under 30% of a core, and not 10% |
| 8, 6 | So many planners for each replica, and not 4 |
| Paced | Further planners join one by one while the plan is behind an even pace, as in 0.6.0 |
| Calm | No thread gives way unless the replica is strained |
| Calm planners | The same for the planners alone |
| Early | All planners start at the seal, skip rests to be done by 800 ms, and go on beside settling |

## `peak`

"Done" is when a typical plan was finished, in ms after its boundary's close, over the five replicas. Its window begins at 1,000. "Queued" is the cores for which planners waited, while they ran on 8.2 to 8.6.

| Run | Switches | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Slipped, % | Done | Queued | Cores: replicas, all |
|---|---|---|---|---|---|---|---|---|
| 1 | Release 0.6.0 | About 0.5 | 67, 116.7, 126 | 2.11 | 0 | | 10.8 | 16.2, 25.6 |
| 2 | Average, 30%, 8, paced | 0.2 | 64, 111.9, 120 | 2.10 | 0 | 925 to 930 | 12.7 | 16.1, 25.7 |
| 3 | None | 0.4 | 65, 114.2, 122 | 2.10 | 0 | 936 to 942 | 5.9 | 16.1, 26.0 |
| 4 | Average | 0.3 | 65, 115.3, 127 | 2.10 | 0 | 935 to 941 | 5.7 | 16.1, 25.9 |
| 5 | 30% | 0.2 | 65, 113.4, 120 | 2.10 | 0 | 934 to 939 | 5.6 | 16.1, 25.8 |
| 6 | Average, 30%, 8 | 0.2 | 64, 112.3, 118 | 2.10 | 0 | 921 to 928 | 16.0 | 16.4, 26.3 |
| 7 | **Average, calm** | 0.2 | 64, 111.9, 117 | 2.10 | 0 | 879 to 916 | 4.2 | 15.7, 25.2 |
| 8 | Average, calm planners, 8, paced | 0.6 | 64, 112.2, 117 | 2.10 | 0 | 922 to 926 | 7.4 | 16.3, 26.2 |
| 9 | Average, 30%, 6, early | 0.3 | 67, 118.1, 129 | 2.10 | 0 | 808 to 816 | 10.9 | 15.8, 25.2 |
| 10 | Average, 30% | 1.0 | 68, 118.4, 129 | 2.11 | 0.3 | 937 to 945 | 6.3 | 16.4, 26.4 |
| 11 | Release 0.6.0 | About 0.9 | 68, 119.2, 135 | 2.11 | 0 | | 11.8 | 16.2, 25.8 |
| 14 | Average, 30%, 8, paced | 0.7 | 70, 129.1, 175 | 2.56 | 6.7 | 937 to 943 | 16.9 | 16.5, 26.6 |
| 15 | Average, calm planners, 8, paced | 2.0 | 69, 121.3, 138 | 2.11 | 0 | 931 to 944 | 12.3 | 16.6, 26.7 |
| 16 | 30% | 1.5 | 69, 123.9, 162 | 2.39 | 7.1 | 941 to 1,008 | 6.7 | 16.5, 26.5 |
| 19 | **Average, calm** | 0.4 | 66, 115.4, 128 | 2.11 | 0.3 | 928 to 935 | 5.0 | 16.1, 25.8 |
| 21 | **Average, calm** | 0.8 | 67, 117.9, 139 | 2.12 | 0.4 | 931 to 939 | 5.4 | 16.1, 25.9 |

0.6.0 does not report stolen time, so its rows have the time for which the virtual cores waited in the whole run.

## The other scenarios

| Run | Scenario | Switches | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s |
|---|---|---|---|---|---|
| 12 | `panic` | None | 2.0 | 85, 189, 227 | 9.5 |
| 13 | | Average, 30%, 8, paced | 9.8 | 103, 509, 669 | 11.5 |
| 17 | | Average, 30%, 8 | 0.2 | 90, 239, 285 | 6.3 |
| 20 | | Average, 30% | 0.3 | 87, 232, 288 | 7.5 |
| 18 | `hot-programs` | Average, calm | 0.3 | 74, 146, 174 | 4.3 |

## What they show

1. **On a calm day, plans have only 60 ms to spare.** Planning between rests is not enough in `peak`, so plans follow the pace below which they are late, and that ends at 930 ms. Whatever takes a tenth of a replica's planning for one second loses it plans.
2. **The idle class used that margin up, and gained orders nothing.** Late plans left it only at the warden's next look, and returned as soon as they were on time. Run 7 has the earliest plans but for run 9, and the fewest cores, and no run has a lower order p99.
   On the noisier host, two of three runs with idle planners had 7% of calls slip. None of the three without had over 0.4%.
3. **One slow block is no sign of a crash.** On the noisier host, `peak`'s slowest 1% of blocks took 30 to 63 ms, so a replica could be strained by chance. In run 16, two followers were strained in some seconds, had under 40% of their plans, and took 440 and 599 ms for a window. One of them lacked plans before its first strain.
   The typical block tells the days apart: it takes 6 to 9 ms in `peak`, 9 to 10 in `hot-programs`, and 14 to 19 in `panic`, whose mean we estimate at 22 during the crash.

## The rule

A replica is strained while its blocks take 20 ms on a running average, of which each is an eighth and counts for at most 50 ms. **Threads give way only then.** The planners' word that a plan is late, and the two timers for that and for strain, are gone.

Those figures are not the ones that we timed. Both `panic`s with the average were 40 to 50 ms slower than run 12, and we cannot tell whether the average or the 30% did that. So the warden keeps its 10%.
The average became slower and its limit lower, so that it holds between a crash's bursts and is no easier to set off by a stall.

## The rule as it landed, in turns

This is another machine of the same kind. "Old" is release 0.6.0, "new" is `d07eda5c`, and "parent" is that without this rule. No run broke a promise, refused anything or left anything unanswered, and none is left out.
"Waited" is the time for which the virtual cores waited for the host's, set-up included. It stands in for stolen time, which the old build does not report.

| Scenario | Build | Run | Waited, s | Stolen, s | Order p50, p99, p99.9, ms | Call p99, s | Slipped, % | Unplanned windows | Cores: replicas, all | Price to last liquidation, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | Old | 1 | 0.8 | | 67, 115.5, 123 | 2.11 | 0 | | 16.0, 25.3 | |
| | | 8 | 0.5 | | 66, 114.4, 121 | 2.11 | 0 | | 15.7, 24.9 | |
| | | 12 | 3.7 | | 71, 125.3, 138 | 2.11 | 0 | | 16.4, 25.9 | |
| | New | 2 | 1.8 | 1.7 | 66, 114.9, 123 | 2.11 | 0.1 | 1 | 16.0, 25.7 | |
| | | 6 | 18.2 | 18.0 | 72, 127.4, 143 | **3.62** | 30 | 12 | 16.2, 26.3 | |
| | | 13 | 1.3 | 1.1 | 66, 115.6, 125 | 2.11 | 0.1 | 1 | 16.1, 25.7 | |
| | Parent | 3 | 1.0 | 1.0 | 66, 115.3, 128 | 2.11 | 0.5 | 2 | 16.0, 25.8 | |
| | | 7 | 3.9 | 3.6 | 69, 120.2, 132 | 2.57 | 20 | 21 | 16.6, 26.3 | |
| | | 11 | 8.2 | 7.9 | 69, 122.2, 145 | 2.23 | 2.9 | 8 | 16.4, 26.3 | |
| `panic` | Old | 5 | 0.8 | | 92, 238, 282 | 10.9 | 98 | | 15.4, 22.2 | 438 |
| | | 9 | 2.7 | | 97, 250, 365 | 12.2 | 98 | | 15.6, 22.4 | 499 |
| | | 15 | 0.6 | | 93, 228, 273 | 11.7 | 98 | | 15.6, 22.2 | 391 |
| | New | 4 | 2.7 | 2.0 | 88, 226, 259 | 8.9 | 96 | 15 | 15.6, 23.3 | 423 |
| | | 10 | 9.8 | 7.1 | 89, 240, 301 | 9.3 | 96 | 13 | 15.5, 23.4 | 464 |
| | | 14 | 1.7 | 0.4 | 88, 203, 240 | 7.8 | 97 | 17 | 15.9, 23.4 | 540 |
| `hot-programs` | Old | 17 | 1.8 | | 77, 150, 210 | 6.1 | 75 | | 17.8, 26.9 | |
| | New | 16 | 5.7 | 5.6 | 75, 150, 192 | 7.6 | 75 | 22 | 16.9, 26.7 | |

- **`peak` is level with 0.6.0 in the two runs that lost under 2 s,** on 0.4 to 0.8 more cores. In the run that lost 18 s its calls missed 2.5 s, and the old build had no run like it. The goal of 110 ms is missed.
- **These runs do not prove that the rule cured the regression.** The parent passed its one quiet run on each machine too, and no run of the new build lost between 2 and 8 s, where the parent slips.
  What speaks for it: with nothing giving way on a calm day, all five runs that lost under 2 s, three of them the experiment's, had at most one unplanned window and 0.4% slipped. Under the old rule, two of seven such runs on four machines stayed within 2.5 s.
- **0.6.0 may still have more margin.** It has had no call slip in any of these runs. It has eight planners, and a window that goes on without plans.
- **`panic` keeps a gain:** 10 to 25 ms in each turn, and calls 2 to 4 s sooner. The orders' ranges overlap. The parent had 183 to 225 ms on other machines, so some of its gain may be lost.
- **`hot-programs` shows no gain.**

**Not timed with this rule:** `thin-panic`, `call-flood`, `climb`, `rebuild` and the other failures, and anything on separate machines. Two things could cost there. A backlog's planners now skip their rests without giving way.
And a steady load whose blocks take 20 to 50 ms now counts as strain, which slows planning even on a machine with free cores.

## What lost

| Option | Why |
|---|---|
| Eight planners, paced or not | They finish 10 to 15 ms sooner, and wait for two to three times as many cores. With calm planners they were as good in `peak` as what we chose, in two runs, but took about 0.8 more cores |
| Planning early | It triples the margin, and its one run was 4 to 6 ms slower for orders than those before it. It is the first thing to try if calls still slip |
| The warden at 30% alone | Run 16 |
| Dropping strain | It costs `panic` [55 ms](after-the-second-speed-work.md) |

## Wrong guesses

- **That four planners were too few, or that the even pace had kept replicas level with each other.** Run 14 has both back, and was the worst.
- **That the warden's 10% was the cause.** With 30%, calls slipped too.
- **That the idle class is free while a plan is on time.** Its [first measurements](giving-way.md) gained 1 to 4 ms at half the computing, and the rule had never been timed by itself at full size.
