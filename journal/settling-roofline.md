# How near settling is to its floor

## The problem

At `83984e2` a slow block took 7 to 10 times as long as a bare loop that does the same necessary work. In ms for 15,000 calls:

| | Floor | `83984e2` | A tuned prototype |
|---|---|---|---|
| `peak` | 6.2 | 45 | 26 |
| `hot-programs` | 9.5 | 95 | 50 |
| `real-vaults` | 11.9 | 106 | 63 |

The aim was a third of the time. **It is missed.** This entry has the slow lane's side; [orders](matching-roofline.md) and
[deferred checks](deferred-checks.md) have the rest.

## Earlier prototypes

These were thrown away, and are not in this repository. Each figure is a share of the time without it.

| Change | Time |
|---|---|
| One margin pass to place, sweep or undo a ladder | 0.87 to 0.91 |
| A profile-guided build | 0.90 |
| Scripts' host calls answered in place | 0.95 |
| Each of: no locks on a finished plan, fills without division, an arena, reused blocks, fat LTO | About 0.96 |
| Ladders kept out of the book until the block ends | 0.96, and 1 in `peak` |
| All together | 0.52 to 0.60 |
| Quicker division, unchecked scripts, shared script memory, cached loss meters, no overflow checks, earlier huge pages | 1 |

Two larger ideas were only sized. Running disjoint calls side by side leaves 0.35 of `peak` serial, 0.58 of `hot-programs` and 0.69 of
`real-vaults`, and needs another rule for order ids. Netting 60,000 deposits at one price took about 40 ms instead of 100, but
depositors would learn their shares later.

## What was built

The host was shared, at load averages of 40 to 100, and one binary's time varied by half between blocks. Instructions told little,
as the cost is waiting for memory. What did repeat, to about 2%, was `perf`'s samples while settling **divided by those in the exchange
and the book**. The runs are `alone` with 4,000 makers and 10,000 orders a second, for about eight blocks, with old and new side by side.

| Each on top of the last | `peak` | `hot-programs` | `secured-loans` |
|---|---|---|---|
| Before | 2.78 | 2.85 | 4.08 |
| Planners look up what a write replaces, and work out first additions | 2.76 | 2.80 | 3.70 |
| Events, trades and the boxes of fills go round; storage's log is sized by the last block; all stops are loaded ahead | 2.74 to 2.79 | 2.72 to 2.78 | 3.65 to 3.74 |
| Keys and the ends of the block's logs are loaded ahead; transfers' boxes and a script's memory go round | 2.35 to 2.36 | 2.46 to 2.50 | 3.08 to 3.11 |
| New values' chunks are warmed, and the bytes of old ones loaded ahead | 2.35 | 2.46 | 3.01 |
| **All, as a share** | **0.85** | **0.86** | **0.74** |

The changes within a row were not measured apart. Between the third row and the fourth, the example programs and the book's scouts also
changed a little. The first two steps saved 2 to 5% of the instructions.

Against `83984e2` under rules 3, on the same reduced traffic at a load average of 80, fifteen blocks each gave these medians and ranges in ms.
The programs differ too, and under rules 4 the vaults' quotes fill more often.

| | `83984e2` | Now |
|---|---|---|
| `peak` | 48 (34 to 63) | 45 (33 to 56) |
| `hot-programs` | 110 (83 to 149) | 90 (72 to 131) |
| `real-vaults` | 87 (61 to 119) | 94 (66 to 115) |

So settling is still about seven to nine times from the floors above, which were measured in other runs. The books are 40% of it, the lane's
bookkeeping 25 to 30%, the interpreter and scripts 13 to 19%, and allocating and copying 15%. The books alone take about three times the floor.

## Wrong guesses

- **That the lock on each planned call was dear.** It had 60% of its function's samples. But a locked instruction waits for all earlier
  stores, and those went to the cold ends of six logs. So the ends are loaded ahead, and the locks stay. Taking a finished plan whole was not built.
- **That reusing the block's large buffers would pay.** It gave nothing that we could measure. The allocator never returns them anyway, and
  either way they are cold.
- **That the allocator could be helped from outside.** 98% of its samples are one load, of the link in a block that another thread freed. It clears that link
  before it returns the block, so a wrapper cannot load the next one ahead.

Not built: answering scripts' host calls in place, and a cheaper undo. Undoing is under 3% of a window, and the stop-and-resume path is spread over
six functions of about 1% each.

## The cliff

Once calls slipped, a block settled 8,000 to 14,000 and not 15,000. These causes were found by reading, and the cure has not run on a cluster.

| Cause | Now |
|---|---|
| After a slip, planners ran twice the largest recent block. Half was wasted, on the cores that settling shares | A quarter more, while windows are full |
| Four lost windows left a horizon of 4,096, which then doubled each second | An empty block changes nothing, and a short one takes off a quarter |
| The horizon was a lesson, dropped whenever a planner held their lock, as busy ones do | It follows from the log's counts alone |
| A plan's 512 MiB ended it near 33,000 calls | 1 GiB |
| The gas cap ended a block near 47,000 | It rises past 33,000 calls. Receipts have a cap of their own, half of what feeds keep |
| The bound on everyone's late gas let in 27,000 calls of the hot mix | Gone. It counted limits, which are many times the use. Weight still bounds the queue |

None of the planner's guesses about storage became needless.

## One sender's flood

One account sent 2,500 ladders a second. Its bound let it queue seconds of settling, a bystander waited 7.8 s, and the price stayed at 1,
since only weight raised it. The options were reasoned, and the last was built.

| Option | Verdict |
|---|---|
| A bound of one window's late gas for each sender | The command line's default limit would allow ten calls at once |
| A tight bound only while calls slip | The first burst gets in whole, and so does another each time that the queue has drained |
| Revert a sender's calls past a share of each block | It refuses work while the window is idle, after planners have done it |
| **Half the bound, and a price that rises with the square of the sender's part of it** | A sender at its bound pays 82 times as much, and others nothing for its late gas |

The flood now queues 800 such calls, about one window, and pays on average 30 times as much. With tight limits it can still queue some five
windows, at that price. A sender of over ten calls with the largest late limit pays more too, until it lowers the limit.

## Compiling

Code was compiled at its first call after a load or an activation, for no gas: 240 large modules cost each follower 13 s. Charging for it would make gas
depend on restarts. So a load compiles everything, on all cores, before the replica executes. Rules 3 and 4 meter code alike and now share it, so
that activation compiles nothing. The price is a slower start where much code is deployed, which the deposit for memory bounds.
