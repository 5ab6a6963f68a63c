# What the window waits for

**Problem.** With five replicas on one 32-thread EPYC (family 25), calls waited 6 to 12 s in `hot-programs`, and single windows took 260 to 330 ms. Planning seemed to cost three times what it did in 0.4.0.

We logged each replica's steps around each boundary, counted the planners' runs, and read every thread's `schedstat`. The instruments were not kept. One binary held all options behind switches.
`hot-programs` ran for 18 s, and the options took turns. **There are only one to three runs of each, and they differ widely.**

## What we found

| Suspect | Finding |
|---|---|
| Planning has become dearer | No. The reported 3.6 to 4.4 s a block is time on the clock. Five replicas' planners ran on 9.2 to 10.3 cores, which is 1.9 s each, and waited for 13 to 19 more. 0.4.0 reported less, as it settled far fewer calls |
| Calls are planned twice, or one chain holds the others up | No. Runs equalled the calls that were adopted, and the longest serial chain had 2,100 calls of 15,000 |
| Planners lack cores | **Yes.** Only 4 to 5.5 cores were idle. A tenth of the plans were still being made 65 to 100 ms into their window, in most runs |
| The windows of 300 ms | Probably a follower that has run out of plans. The matching thread then interprets each call itself, which takes about thirty times as long, and its planners rested for the next closes meanwhile. We did not trace one such window |
| The flood rule | **Yes.** A healthy window settles 15,000 calls by 85 ms. Some slower ones stopped at about 62 ms with 3,000 to 7,000, although 13,000 were planned. Each added half a second to the queue |
| Page faults | No. The median window had none. They cost 50 to 100 ms in the first block of a replay, but first blocks on the cluster mostly settled whole |
| `panic`'s horizon | Hardly. In the leader's 24 blocks that we printed, four settled at least as many calls as were planned at their start, and none of those was sealed before 77 ms. Six were sealed after 150 ms, because the fast lane was behind |
| The tenth close | Not in `hot-programs`, where it runs from 3 to 8 ms. In `panic` it ends at 18 ms, or at 187 at p90, like the closes around it |

So `hot-programs` is at two limits at once. Planning needs every free core of the second, and settling needs 70 to 82 ms of the matching thread, with its seal. Any disturbance makes a queue, and little is left to work that off.
Many runs began to slip after about ten seconds, when checkpoints and records took about two cores. `real-vaults` slips once its money flows out.

## The changes

1. **Planners skip their rests** while the plan is behind a pace that ends 70 ms before the window, or settling is about to run out. Only the part of the plan that keeps the queue from growing counts, so a backlog or a flood costs orders no rest.
2. **After a plan that was late, they hurry from the start.** During the window all of them stop, unless under three quarters are planned or settling is near.
3. **One slow window is no flood.** A trial that began within 20 ms of its close goes on if a recent block has settled three quarters of the arrivals.

| `hot-programs` | Longest window, ms | Call median, s | Call p99, s | Order p99, ms |
|---|---|---|---|---|
| Before | 250, 304* | 5.4, 5.5* | 8.1, 8.6* | 144, 132* |
| With 1 | 98, 102* | 1.9, 8.6* | 5.4, 10.1* | 125, 135* |
| With 1, and planners at normal priority. Dropped | 107 | 1.9 | 4.0 | 148 |
| With 1, and 12 ms more window where calls need it. Dropped | 109, 104* | 1.8, 6.6* | 3.6, 9.5* | 137, 136* |

In a run with a star, the host took 0.2 to 1.2 cores away. The two dropped options buy calls with orders' time, and still miss the goal.

A second series had all three changes. In its "before", planners rested as they used to, and had the old flood rule.

| Scenario | Build | Longest window, ms | Call median, s | Call p99, s | Order p99, ms |
|---|---|---|---|---|---|
| `hot-programs` | Before | 115, 130* | 2.0, 6.9* | 4.2, 9.6* | 134, 140* |
| | With 1 and 2 | 335 | 3.6 | 5.1 | 147 |
| | With all | 152, 114* | 1.9, 12.2* | 2.8, 13.6* | 139, 161* |
| | With all, and the checkpointer resting too | 107, 104* | 2.0, 3.4* | 3.1, 7.9* | 137, 146* |
| | With all, for the whole 30 s | 206 | 2.1 | 4.8 | 139 |
| `real-vaults`, 30 s | With 1, in the first series | 121 | 2.6 | 11.9 | 130 |
| | With all | 140 | 2.1 | 8.9 | 135 |
| `peak` | Before | 67 | 1.59 | 2.08 | 117 |
| | With all | 69 | 1.59 | 2.08 | 119 |

**The goals of 2.5 s and 115 ms are still missed, and the host moves these figures more than the changes do.** Only the third change shows clearly. In the undisturbed runs of `hot-programs`, we printed 24 of the leader's windows each.
Without it, 3 and 5 of them were sealed by 70 ms with under 9,000 calls. With it, none was, in three runs. It may cost orders up to 5 ms at p99 there.

The first change is less sure. The first series seemed to show that it ends the long windows. But in the second, the old planners had none, and the new ones had windows of 206 and 335 ms.
We keep it and the second, because resting while the matching thread interprets can only lose. We have no figure for the second by itself.

## Timing small changes

Two runs of one binary, side by side on our busy machine, differ by 8%. That had hidden every small change to settling. So a replay now turned a change on for every other 250 calls, and a second replay did so for the others.
Comparing neighbouring stretches cancels the machine's state. Without any change, two such pairs gave 0.4% and 1.2%.

| Change, by itself | Settling in `hot-programs`, %; two pairs | Kept |
|---|---|---|
| Claim the cache lines ahead of the logs of effects, savepoints and loss meters | -4.8, -5.1 | Yes |
| Answer the read that a call is parked at in place | -1.8, -2.2 | Yes |
| Remember a gap between ladders' client ids | -1.3, -0.4 | No |
| Load the lane's own memory for writing; load everything so | 0.0, -1.8; -0.3, -0.9 | No |
| Claim six smaller logs; claim a ladder's events | 1.1, -1.0; 0.6, 1.1 | No |
| Scouts load no spare order; fewer levels at once | -1.7, -1.0; 1.4, -0.3 | No. The fast lane shares them |
| Load calls 12 ahead, or 2, in place of 4 | 2.2, 1.7; 1.0, -0.2 | No |
| Walk all of a sweep's orders first | -0.4, 0.1 | No |
| Send a batch's scouts before its sweep | 5.0, 4.2 | No |

We sized three larger pieces by leaving their work out, which no real version could beat.

| Piece | The most that it could gain |
|---|---|
| One internal event for a ladder | 1.3% and 0.9%, with no event at all for a rung. Whole runs side by side gave 42.7 against 40.6 ms, and in `vault-storm` 74.7 against 76.3 |
| No lock on a planned call | Nothing: 0.0% and -0.7% |
| Finding out later what a script's write to an unforeseen key replaces | 2.1% and 2.3%. The memory limit would need a second way to count |

## The seal

It takes 7 to 8 ms on the cluster. Freeing, storage's writes, the queue's edit list and the refunds' events are on other threads already. These medians are what is left, from the first series of runs of `hot-programs`, `real-vaults` and `peak`:

| Step | ms | Why it is there |
|---|---|---|
| Filing the ladders | 0.9 to 1.2 | The next order may meet them |
| Refunds, and the queue's sums | 0.8 to 1.3 | The next order's margin, and the next call's price, depend on them |
| Handing over the lane's changes; books' deltas; numbering | 0.2 to 0.3 each | |
| Sessions' and streams' edits | 0.9 to 1.1 | The next request overwrites those rows. Four threads share it |
| Examining accounts, and copying the books' tops | 1.1 to 1.7 | The same |

In the second series, the hand-over took 1.2 to 2.1 ms. The table of the programs that each account has called had been added in between, and its edits are listed there. Listing them as they are made should win that back.

Running those steps beside one another might save 1.5 ms, by our estimate. It was not built. The orders that waited take 26 to 32 ms after it.

## The floor

A block of `hot-programs` has 11,500 trades, 48,000 passive orders, 14,000 transfers and 5,000 scripts. A replay settles that in about 43 ms, against [9.5 for a bare loop](settling-roofline.md). No line has over 2% of the samples.
An order p99 of 115 ms would need the seal by about 55 ms, where it now comes at 85. No change above comes near that. Booking makers on other threads and running calls side by side are the options left, and [both are small](agenda.md#what-we-did-not-build) where one vault is hot.

Over half of planning is the load's own loop. Of the rest, about a third is the programs' other code, and an estimated sixth is starting instances. `wasmi` cannot shrink a memory, so an instance cannot be reset for the next call.
Compiling `wasmi` as one unit gained nothing: 1,128 ms against 1,036, in one run side by side.
