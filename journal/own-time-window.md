# A window in the matching thread's own time

[A later rule](what-orders-can-spare.md) has replaced the 130 ms, and explains the slow orders below.

**Problem.** In `panic`, calls waited 14 to 18 s. The window ended 85 ms after the close was *logged*, so a busy matching thread used it up before it began. The trial then saw that it could not keep up, took that for a flood,
and ceded. The leader's account of its windows showed it: of 23 or 24 in the crash, 19 to 21 were ceded after about 40 ms, and the rest were missed. `hot-programs` needed a little more than a window, and so got much less.

The goal is that calls stay within 2.5 s for as long as orders stay under 200 ms, and that orders go first in a lasting flood.

## The rule

The log waits for an executor that gains on the boundary, for up to 500 ms. The trial then settles all that is due, for up to 130 ms from its own beginning. It leaves the rest of the block to orders in two cases, and calls then keep 42 ms:

- **A flood.** Each block that is cut short gives the time that a second's new calls would need. What that exceeds 130 ms by is summed, at most 40 ms a second. A flood begins at 80 ms, and ends when the sum is back at zero or a block is whole.
  So one slow second is no flood, and a load near the limit neither begins nor ends one. Refused calls count as arrivals, or a full queue would look like a light load. Every replica keeps the sum, so it outlives a leader.
- **Orders alone keep the thread 200 ms behind,** at two boundaries in a row.

This replaced the forecast from a trial's second half, the memory of recent blocks, the brake at a quarter ahead of arrivals, and the separate phase in which an owed window waited.

## The first version, at full size

It had a window of 140 ms, a flood that took 200 ms of excess to begin, and neither the second case nor the kept closes below. All runs are on one 32-core EPYC, without link-time optimisation, at `spins_per_us = 111`, in turns, and before the engine's speed work of 0.7.0.

| `panic` | Order p99, ms | Call p99, s | Taken by the host, s |
|---|---|---|---|
| Before | 1,313; 411; 316 | 18.3; 16.0; 14.6 | 31.6; 4.0; 0.5 |
| First version | 1,155; 1,074; 694 | 8.2; 4.8; 3.5 | 2.9; 4.1; 0.4 |

| One run each | Order p99, ms | Call p99, s | Taken, s | Its windows |
|---|---|---|---|---|
| `hot-programs` | 232 | 7.8 | 8.5 | Two were whole, in 108 and 125 ms. All later ones ran out of plans |
| `vault-storm` | 224 | 13.7 | 2.6 | Twelve of about 140 ms, with orders at 160 to 290 ms. Then a flood, with orders at 113 to 139 |
| `call-flood` | 142 | 4.8 | 0.6 | Four of 145 ms or more before the flood was known |

**Our wrong guess.** The replay of the seal had given `panic` 209 ms and 2.1 s, with every window whole, on a clock that we had set too fast. On the real host the matching thread was saturated in the crash's first eight seconds.
Each millisecond that calls took then stayed in the orders' backlog, so those paid 400 to 700 ms, and not the 30 that we had expected. The replay also has no planners that lack cores, and it closes every block on the grid, which the sequencer did not.

Four changes followed from those runs.

| Change | Why |
|---|---|
| Orders go first while they keep the thread far behind | They are past 200 ms anyway, and every window adds to that |
| Up to four closes that fall due in a window are kept, each behind its own requests | All that had waited went into one block, so the oldest order waited until the youngest was matched. The longest gap between answers had grown from 223 to 498 ms. Each skipped close also put the next boundary off |
| 130 ms, and a flood from 80 ms of excess | A seal later than 150 ms after the close makes the next close overdue. That goes first and empty, and the orders wait for one more. `call-flood` can afford only two long windows |
| The last sixteenth of a block may be unplanned | Otherwise calls without plans may take only 10 ms from orders, and a few hundred of them cost a whole second |

## Both sides of the trade

These have all four changes, which were not timed apart. Both builds are `95d348ae`, with the faster engine and the planners in the idle class, and the first has only the old window put back.
**Each cell is a single run,** on the same host and in turns. None broke a promise.

| Order p99, call p99 and the time that the host took | Old window | New window |
|---|---|---|
| `panic` | 1,245 ms, 18.3 s; 31 s taken, so no fair match | 446 ms, 4.9 s; 1.0 s |
| `peak` | 133 ms, 3.4 s; 1.2 s | 156 ms, 2.6 s; 2.1 s |
| `hot-programs` | 135 ms, 6.2 s; 0.2 s | 348 ms, 2.6 s; 0.2 s |
| `vault-storm` | Not run | 153 ms, 11.8 s; 0.3 s |
| `call-flood`, with its failover | Not run | 113 ms, 10.6 s; 1.3 s |

Only `call-flood` meets its goal. `real-vaults` and `failover` were not run. What binds:

- **Plans.** In `peak`, ten windows in a row ran out of plans, and took 63 to 86 ms where whole ones had taken about 45. The orders' p99 of those seconds was 120 to 214 ms, against 110 to 123 before. The old window also lost four near its end. So `peak` was slower for orders in this pair. Most of `panic`'s windows ended the same way.
- **Something that we have not found, in `hot-programs`.** For 14 s its orders stayed under 165 ms, with windows of up to 118. From then on they waited 270 to 410 ms in most seconds, with windows little longer. That is past the 200 ms that calls may cost.
  The longest gap between answers was 385 ms, so the log seems to have waited for the leader's matching thread. That thread may have been paused for a starved archive, since the host was full. Neither is measured.
  The next steps are to record that wait for each window, and to try ceding from 100 ms behind instead of 200.
- **Capacity, in `vault-storm`.** Its first eight seconds fitted, with windows of 98 to 132 ms and orders at 128 to 200. It then needed more than 130 ms, and became a flood.
- **The matching thread, in `panic`.** Orders waited 500 to 670 ms in the crash's first four seconds.

## Making orders pay less

An order that comes just after a tenth close waits for that close, the window, the seal, a commit, its own block's matching and the way out. Nothing can run between the close and the seal, so only the last parts can shrink.

| Idea | Verdict |
|---|---|
| Keep the next block to its own 100 ms of requests | Built, as above |
| Cut that block earlier still, at about 70 ms | Reasoned only. It gains at most 12 ms more at a window of 110, and less as matching gets cheaper. Which orders share a block would then depend on calls |
| Close the tenth block early, so that the window begins sooner | Reasoned only. It gains 5 to 10 ms there, and adds about 8 to the nine other blocks |
| Let requests that came on time pass an overdue close | Not built. One that had expired during a pause could then run |
| Seal at once when no call is due | Not built. Every scenario that matters has calls |
| Seal on a follower's progress when the leader's executor is the slowest | Not built. In `panic` the second replica reached the slowest closes 120 ms before the last, so it may be worth that much. It needs a message from followers, and a rule for their overruns |
