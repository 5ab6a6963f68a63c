# Bots that lose their race

## The problem

In `panic`, 70% of the calls are liquidation bots. Planners end most of them, since the holder has no position left at the boundary. About 1,800 a block still reach the window parked in a script, and about ten of those win.
Each of the others had its run fetched from another core, its script unpacked, its holder loaded cold and its receipt encoded. `perf` gave that a sixth of settling.

## The design

A planner copies the parked script and runs the copy on, with empty figures and a refusal. That gives the gas and the receipt, for a holder with no stake and for one with one.
It does so only if the figures cannot affect the request or the way there, so that the copy stands for any figures.

Settling then makes both host calls for real. If the bot has no stake, the holder's viewers are unchanged and the exchange refuses, the planned receipt is the real one. Otherwise the script resumes as before.
The holders of the next few races are loaded ahead, and their runs are not.

| Option | Verdict |
|---|---|
| A function of the exchange that predicts the refusal | The prototype had it. It states the rules of liquidation a second time |
| **Ask for the real liquidation, with no work to spend** | Built. A refusal needs no work, and anything else is undone at its first step |
| Never load a race's run ahead | The prototype did that. A bot with a position of its own would then always meet cold memory. Now the next runs are loaded after a race that needed its own |
| A second path through settling, for planned calls that change nothing | Not built. It gained 2% in the prototype, and would repeat the rules on debts and expiry |

## The result

One build had the path on for every other 400 calls, and a second run for the others. These are the ms of the matching thread's CPU for half a block of `panic` in `alone`, without the seal, on a busy Intel Xeon.

| Pair | Off | On | Ratio |
|---|---|---|---|
| 1 | 35.9, 41.0 | 34.6, 37.2 | 0.93 |
| 2 | 36.6, 34.4 | 33.6, 33.1 | 0.94 |
| 3 | 39.8, 42.3 | 38.6, 38.3 | 0.94 |

All six ended with the same hash. Whole runs side by side showed nothing: 90, 102 and 83 ms before, and 98, 92 and 87 after. Their noise is larger than the gain, and other changes lay between those builds.

The goal was 0.7 in `panic` and 0.75 on hot vaults, and this gives 0.94 and nothing. Placing ladders on other threads [added nothing](ladders-on-all-threads.md).
