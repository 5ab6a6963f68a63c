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
