# Working off a backlog of calls

## The problem

`backlog` wants order p99 back at 125 ms within 3 s of the kill. The survivors caught up in under 2 s, and yet on a slower
host the following seconds stayed at 140 to 185 ms, until 7 or 8 s after it. `call-flood` had the same plateau for 12 s.

We had blamed catching up, and the restarted replica's load. But the plateau ended when the queue of calls did. Until then every
window ran to its 85 ms. That length was chosen where the held orders take 13 ms. They take much longer on 8 GB of books, or
behind the output of 600 rebalances, so the next fast block was late every second.

## Options

| Option | Verdict |
|---|---|
| A shorter window | Not built again: `hot-programs` needs all 85 ms [just to keep up](settling.md) |
| Shorten the window while the next block is late | Not built. A busy host makes blocks late too, and the queue might then never drain |
| Once calls have slipped, stop 30 ms before the window's end if the block has settled a sixteenth more than has arrived | Failed 16 of 200 simulator seeds. After a slow commit the whole trial lies within those 30 ms, so with no new calls one settled a second |
| The same, but after 60% of the time that the trial really has (eb7d2c3) | Chosen |

Calls count by the weight that also sets their price. Counting heads would let a thousand light arrivals keep the window
full of rebalances. A block that cannot keep up, or that has no backlog, still gets the whole window.

## Result

Each second's order p99 in ms, from the kill on. One run each, on the same 32-core EPYC:

| `backlog` | 0 | 1 | 2 | 3 | 4 | Call p99 is under 2.5 s again from second |
|---|---|---|---|---|---|---|
| Before | 1,148 | 379 | 120 | 144 | 107 | 1 |
| After | 1,137 | 339 | 112 | 112 | 109 | 3 |

## What it costs

More than those two runs suggested. Where keeping up already takes 60% of the window, a backlog shrinks by only a sixteenth of a second
each second. `chaos.toml` has an outage every half minute, and on a machine that was also busy with other work, its queue then never emptied:

| One run each | Before (ac01a19) | After |
|---|---|---|
| Calls settled in a calm second with a backlog | 20,200 | 16,050 |
| Call wait: median, p99 | 2.0 s, 16 s | 14 s, 32 s |
| Calls refused for a full queue | 0 | 653,258 |

`hot-programs` on a host too slow for it had a call p99 of 10 to 18 s before, and 21 to 24 s after, in three runs each on different
machines. Part of that is the slower drain once its load has stopped. On those hosts `backlog` is back at 125 ms after 3 or 4 s, where it took 7 to 12.

On separate machines, under faults as frequent, every backlog cleared and the median was 1.7 s. The rule stays because orders come first
and calls may slip. The next step is to ask for a larger gain as the queue nears its bound; that is not built.
[The seal](seal.md#a-backlog) has the rule that replaced this one.

## When the queue is full

A full queue admits only as much as the last block settled. So any block that settled a sixteenth more than the one before
seemed to gain, and could stop at 60% of its time while calls were being refused. After one short block, the rate climbed back
by a sixteenth a second. `2e81a45` counted the calls that the shared bound turns away as arrivals. It lost, and was taken out again.
On `panic` it still refused 158,000 and 170,000 calls, against 182,000 to 212,000 without it. Order p99 was 704 and 1,058 ms, against
357 to 519, and one run refused orders. That was on another, noisier host, and a third run there was too disturbed to count.
One later run without it, on a third machine, gave 931 ms and also refused orders. So it did not help calls, and its harm to orders is not proven.

We found this after the example programs were rewritten. `panic` then refused about 200,000 of 463,000 calls, up from at most
47,000, and its median block settled for 42 ms, which is about 60% of a trial's time. We first blamed wrong plans, since reruns had gone
from 0 to 40. A trace of `panic` with a tenth of the orders and about a quarter of the calls ruled that out at that size: no call
ran out of its allowance. Each replica had 31 reruns, all of them rebalances, at about a millisecond or less each. A rebalance reads the
vault's loss budget, which an earlier parked call then writes, and the planner learns that key separately for each of the 50 vaults.

What fills the queue is still open. In that trace most of the time went to the late part of rebalances and redemptions, which now keep
the budget. A liquidation also reads the bot's equity twice, where it used to make one host call after parking.
