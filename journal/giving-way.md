# Background threads give way

Threads now give way [only under strain](giving-way-only-under-strain.md), since the rule below cost calls too much on a calm day.

## The problem

In `peak`, [a matching thread waited for a core 0.7 times as long as it ran](where-the-time-goes.md). Planners had niceness 5, and all background threads [rested around each close](waiting-for-a-core.md).
Neither helps between closes, or against a step that is under way. Linux also treats a core that runs a nice thread as busy, so a waking thread may queue behind another that orders wait for.

## The options

Five replicas and the load ran `peak` on one 32-core AMD EPYC, in a build without link-time optimisation. A script changed the threads' classes every two seconds, so each option had six seconds of each of six runs.
The figures are the median of those seconds' order p99, in ms. After the slash are the cores for which the five matching threads waited, while they ran on about two.

With `spins_per_us = 55`, the machine had room for the load:

| Option | The host took 0.8 s | 1.1 s | 11 s |
|---|---|---|---|
| As before | 113 / 0.8 | 116.5 / 0.9 | 132.5 / 1.4 |
| Planners at niceness 19 | 113 / 0.7 | 115 / 0.8 | 138 / 1.2 |
| Further planners join three times more slowly | 114.5 / 0.9 | 119.5 / 1.1 | 145.5 / 1.4 |
| Planners in the idle class | 112.5 / 0.5 | 115 / 0.5 | 133.5 / 0.7 |
| The same, and without their rests | 113 / 0.4 | 115 / 0.4 | 129 / 0.5 |
| **Planners, hashing, the archive, records and checkpoints in the idle class** | 112 / 0.3 | 112.5 / 0.3 | 133 / 0.4 |

With `spins_per_us = 111`, it had not. Calls waited 10 s, and followers ran out of plans:

| Option | The host took 5.9 s | 8.5 s | 27 s |
|---|---|---|---|
| As before | 176 / 1.7 | 181 / 1.9 | 164.5 / 1.7 |
| Planners at niceness 19 | 149 / 1.4 | 165.5 / 1.4 | 166.5 / 1.6 |
| Further planners join three times more slowly | 177.5 / 1.9 | 294 / 1.9 | 185 / 1.9 |
| Planners in the idle class | 164 / 0.8 | 124 / 0.8 | 140 / 0.9 |
| The same, and without their rests | 133.5 / 0.8 | 169.5 / 0.6 | 138 / 0.8 |
| All of those threads in the idle class | 249.5 / 0.5 | 259.5 / 0.5 | 135.5 / 0.5 |

The queue of calls carried over from one option to the next, so the second table is rough. In the idle class, planners there got 7 to 8.5 cores, against 8.7 to 9.8.

## What we chose

The idle class takes two thirds off the matching threads' wait, and 1 to 4 ms off the p99 on a quiet host. But on a full machine it starves work that orders do need, which is the second table's last row.
So threads give way only while all of these hold, and a *warden* thread moves them back and forth:

- **The replica is level.** One that catches up runs at the pace of its background threads.
- **The plan is on time** for the calls that keep the queue from growing. Planners read the hashing thread's view, so all threads return together.
- **The thread does not starve.** One that has wanted a core for 100 ms, and had one for under 30, returns for 100 ms. That doubles up to 3.2 s while it goes on starving. It also bounds how long a thread without a core can hold a lock.

Returning needs root or `LimitNICE`, which the service file sets. Without that right nothing gives way, since a thread that cannot return could stall a busy machine's calls for good.

Planners that give way lose little by skipping their rests, so they now skip them for a backlog too. That replaced a third, shorter kind of rest.

**The tables are of the classes, not of the warden.** Its rules have tests on a simulated clock. Two small clusters also ran side by side on a machine that compilers kept full, one of them without the right to return.
In three such pairs, giving way had an order p99 of 144, 108 and 111 ms against 154, 111 and 111, and the same call p99. It has yet to be timed at full size.

## Wrong guesses

- **That bursts of planners set the p99.** Making them join more slowly lost in all six runs. Halving their computing took the whole run's p99 from between 189 and 637 ms to between 114 and 176. The machine is at a cliff, and [less work](planning-cost.md) matters more than any order among threads.
- **That planners were the ones to move.** On a quiet host, most of the gain came from the other background threads, whose long steps overlap closes.
