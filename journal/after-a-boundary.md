# The 130 ms after a boundary

**Problem.** With five replicas on one 32-thread EPYC (family 25), calls waited 14 s in `hot-programs` and 18 s in `panic`, although settling took only 60 and 38 ms of an 85 ms window.
And the block after each boundary set the orders' p99.

We logged each step's time in every replica, and the matching thread's `schedstat`. The instruments were not kept. Runs had 10 to 24 s of load, and builds took turns.
**There are only one or two runs of each.** The same build gave `peak` 116 and 138 ms, so only the steps' own times show much.

## The steps

These are medians in `peak`, in ms after the boundary's close was logged. Each cell has two runs. The last column is from another host, and its second run had [a change that was dropped](#the-engine).

| Step | Floor, estimated | Before | With 1 to 4 | With all |
|---|---|---|---|---|
| The seal is logged | | 59, 52 | 52, 51 | 51, 52 |
| A replica begins it | 1.5 later: a commit | 66, 60 | 54, 55 | 55, 55 |
| It has run | | 78, 67 | 61, 63 | 63, 61 |
| The slow block has left | | 92, 78 | 72, 74 | 71, 69 |
| The next close is reached | 103 | 119, 106 | 105, 106 | 107, 106 |
| It has run | 109 | 130, 117 | 113, 114 | 117, 115 |
| That block has left, at p90 | 113, as other blocks | 160, 130 | 119, 120 | 125, 119 |
| The order p99 of the run | | 138, 116 | 115, 116 | 119, 116 |

The changes were timed together. Each acts on a different step, which is all that we have for its gain by itself.

| | Change | The step that it shortens |
|---|---|---|
| 1 | Followers try calls for 6 ms beyond the last count that they heard. They used to run one entry and one commit behind | With 2, from logging the seal to beginning it: 7.5 ms to 3 |
| 2 | A slow block's entries skip the decoder, so the seal runs while the orders behind it are decoded | |
| 3 | The keeper rests during closes, within its step. It and the other background stages also rest while a boundary keeps the matching thread busy | With 4, the next close: 11 ms to 8. A boundary's hash comes 20 to 70 ms later |
| 4 | All planners but one start 120 ms after the close. They started 40 ms after the seal, which was just before the next close | |
| 5 | A slow block is encoded without the engine's workers, and those copy the seal's books | From the seal to the block's leaving: 11 ms to 8. The seal itself showed no gain |

That block is now about 4 ms later than the others, so `peak`'s p99 is again mostly that of an ordinary block. Accepting the orders that waited takes 32 to 36 ms, which is why a full window still makes them late.

| Not built | Why |
|---|---|
| Log the waiting orders before the seal | It would save about one commit, but a checkpoint's place in the log would lie behind requests that it has not run |
| Log the seal once the rest is sure to fit | Only gas limits make that sure, and they are several times the real use |
| Gateways hold a slow block until the next fast one | Makers would hear later of their fills against programs |

## What bounds the calls of a second

Reruns do not: there were none in most blocks.

**The flood rule.** A block's time is not in proportion to its calls. Half of `hot-programs` took 52 ms, and the whole takes about 80. Each vault's first ladder enters the book,
and each program and market is new to the caches. A trial that went by its mean pace therefore saw a flood where it would nearly have kept up. It stopped at 69 ms, with 9,300 calls of 15,000.
It now goes by the second half of its time, and cedes only if it would settle under three quarters of its arrivals.

**Wasted plans.** One short window doubled the calls that were planned, so 17,000 to 18,000 were planned for those 9,300. That ran on into the next window. The horizon now doubles only when all that was planned has settled.

| `hot-programs`, one run a line | Load, s | Calls a block, median | Planned | Call p99, s | Order p99, ms |
|---|---|---|---|---|---|
| Before | 12 | 9,400 | 15,300 | 6.3 | 145 |
| | 12 | 9,300 | 16,900 | 5.7 | 131 |
| With 1 to 4, and the engine's changes | 12 | 9,100 | 17,200 | 5.3 | 126 |
| | 12 | 10,000 | 18,300 | 5.0 | 125 |
| With both of these too | 16 | 14,400 | 15,800 | 4.0 | 132 |
| The same, with the change that was dropped | 16 | 12,500 | 14,800 | 6.0 | 137 |
| Those two builds, while the host took 24 and 8 s of processor time away | 16 | 7,100; 11,800 | 9,700; 13,000 | 13.8; 6.9 | 162; 150 |

So that is a trade: a quarter to a half more calls, for about 9 ms of the orders' p99 while windows are full. We kept it, as the rule always meant to let calls have a window in which they can keep up. Both goals are still missed.

**The cores.** Planning now ends 970 to 1,090 ms after the close, which is too late. Five replicas each need about 2 s of a shared core for it, and the machine averages 26 busy threads.
Three quarters of that is the load's own loop, and most of the rest is the programs' other code. On machines of their own, replicas would not compete for it. That has not been measured.

**In `panic`, the fast lane.** In the crash's first seconds the matching thread reaches some boundaries after their window. Later the tenth close ends at 21 to 26 ms, and orders need 60 to 80 ms after a seal.
Calls get about 40 ms, which settles 5,000 to 7,000 of 18,700. A tenth close does no more than any other, so nothing of it can be put off. The tighter horizon ends about a quarter of those windows early.

## The engine

A replay of `hot-programs` settles a block in about 42 ms on a machine with a load of 70. Its profile is flat. No line has over 2.1% of the samples. Fills take about 28%, and passive orders 23%.

The times are sums of the least time that each 20 calls took in five runs side by side, on a busier machine. Differences under 3 ms are noise. Hashes and output were the same in all.

| Build | ms | In the profile |
|---|---|---|
| Before | 55.0 | |
| One check of margin for a ladder, and its events numbered in groups | 56.1 | Placing fell from 9.9% to 7.0 |
| And a program's orders answered in place, with no savepoint for each | 55.2 | Savepoints fell from 1.0% to 0.6 |
| And an appraisal's parts in a flat list | 57.9 | No clear change |
| That, in one unit of code generation | 54.7 | |
| That, guided by profiles of `peak` and `vault-storm` | 51.8 | |

**So none of our changes to the engine gained anything that we could time.** We had expected 15%. The work is a great many first touches of memory, and fewer instructions hardly shorten it.

- **A profile-guided build** gains 6 to 10% in settling, and 10% or more in planning and orders. It was not kept. `cargo build` could use only a checked-in profile. That has 8.6 MB, fits one compiler version, and goes stale with every edit.
- **One internal event for a ladder** was not built. The encoder would need its own copy of the rungs, which is as large as their events. Numbering was the only other saving, and that is now done in groups.
- **Sending scouts twice as early,** for all of a batch's takers, with several calls' memory loaded together, gave 60.1 ms against 59.3, and 39 against 38 on five replicas in `peak`. It was dropped, and is in [a patch](earlier-scouts.patch).
- **Booking makers on other threads** could save about 7%, by the profile. It was not built, since a revert would have to undo fills that are half booked.

[A later entry](late-plans.md) has a way to time such small changes, and what the window still waits for.
