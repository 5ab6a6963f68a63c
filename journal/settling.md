# How a slow block meets the books

## The problem

A slow block computes for 900 ms, while the hot market takes 160,000 orders. A call must see its
real fills and may then revert. Matching must not wait for it.

## Options

All are in 28b0067, behind `KESTREL_RIVAL`, and `scripts/rivals.sh RIVAL SCENARIO SECONDS` there
runs one. Each row is one run of five replicas and their load on one otherwise idle 32-core AMD EPYC
machine, for 6 to 12 s. No run broke a promise. Calls cost more than the scenarios ask for: a block
of 15,000 took 1.4 to 2.0 s of one core, because the computing is calibrated on an idle core.

| `peak` | Order p99 | Call p99 | Matching held, median | Lost |
|---|---|---|---|---|
| Run the slow block in the fast lane | 1,804 ms | 8.9 s | 1,390 to 1,480 ms | 125,888 operations and 2,394 calls refused |
| Match on the snapshot, validate later | 124 ms | 4.0 s | 59 to 69 ms | 7,458 calls reverted for a conflict |
| Plan and settle, one seal after 40 ms | 128 ms | 9.6 s | 45 to 55 ms | nothing |
| Plan and settle, in pieces, 60 ms | 135 and 170 ms | 3.9 and 6.7 s | 64 to 78 ms | nothing |
| Plan and settle, in pieces, 80 ms | 164 ms | 2.1 s | 67 to 87 ms | nothing |

| `hot-programs` | Order p99 | Call p99 | Matching held, median | Lost |
|---|---|---|---|---|
| Run the slow block in the fast lane | 2,104 ms | 9.6 s | 1,630 to 1,760 ms | 174,340 operations and 3,638 calls refused |
| Match on the snapshot, validate later | 118 ms | 19.2 s | 61 to 67 ms | 12,349 calls reverted for a conflict |
| Plan and settle, one seal after 40 ms | 120 ms | 29.3 s | 41 to 46 ms | nothing |
| Plan and settle, in pieces, 60 ms | 118 ms | 17.3 s | 63 to 74 ms | nothing |
| Plan and settle, in pieces, 80 ms | 132 ms | 10.6 s | 85 to 117 ms | nothing |

A call p99 above about 2.2 s means that the queue was growing, so it depends on the run's length.

The validating rival is as lenient as it can be while programs still act on true replies: an order
must trade the same size at each price as it would have at the boundary, with any makers, and an
account must have the same equity. It still reverted about 40% of the vault's calls at `peak`, and a
third in `hot-programs`. It is built inside settling, so it shows the reverts but not the window
time that a full version could save by running those calls' tails ahead.

## Why

Running the block in the fast lane fails the venue's main job. Validating later makes trading from
a program a lottery. Planning and settling loses no call and keeps orders near their goal.

Pieces beat a single seal because followers trail the leader by a few milliseconds instead of
starting when it ends, so the same order wait buys a window half as long again. The window's length
is then a plain trade between the two waits. At 60 ms, `peak` just failed to fit. Once the seal had
been shortened, the window was set to 72 ms, which these runs did not measure.

## Wrong guesses

- **That settling would take about 10 ms,** as in a prototype with a toy interpreter and trivial
  margin checks. With real ones, `peak` takes 40 to 60 ms. A 200-order rebalance is 400 operations
  on the books and takes 125 µs. A deposit asks for the vault's real account, so it always parks.
- **That the seal itself was free.** Writing 90,000 updates, hashing the receipts and returning
  escrow took 10 to 13 ms after the window, and made the next fast block late. The runs above
  include that. Since adcb90f the seal only takes numbers and returns escrow, in 5 ms.
- **That freed memory is free.** The allocator gave pages back between boundaries, and settling
  faulted them in again. In one run each on separate machines, keeping them took the calls that
  slipped at `peak` from 121,000 to 4,000.
- **That prefetching a parked run's memory would help.** It cost 4% of settling and saved 3%.

## What stood between `hot-programs` and its goal

It needs 15,000 calls a second, and about 5,000 settle. One block of it takes 117 to 126 ms to
settle even with perfect plans (`--example speed -- --mix hot`), well over the window, and more in a
loaded cluster. Hardly any call reruns. A profile put two fifths in the interpreter, for the tails of
4,500 vault calls and of the loans behind a doubtful one, a quarter in the books, and a tenth in
valuing the vaults' accounts.

Every one of those steps depends on the one before, through the one vault that gets 61% of the
calls, so more threads do not help. What could: a compiler in place of the interpreter, an interpreter
that can copy a run, a host call that adds to a stored total without reading it, and an account's
equity kept up to date instead of summed over its markets.

## What closed the gap

12 s runs on a 32-core EPYC with other work beside them. Milliseconds are of one window, from profiles by caller.

| Step | Effect |
|---|---|
| A longer window, events encoded elsewhere, and a [quieter machine](peak-latency.md) (7d2b097) | About 11,500 calls a second; call p99 5.7 s and growing |
| An account's totals are kept through the block, and only markets with an effect are valued again | Valuing vaults fell from 13.3 ms to 1.5 |
| `Add`, an action that changes counters without reading them, which the lender uses for its totals | Loans behind a doubtful one no longer park. With the row above, all calls settled in the quieter of two runs: order p99 115 ms, call p99 2.2 s |
| Prefetching four ranges that a parked run is sure to touch | Resuming fell from 1.28 to 1.04 times the books' own time, about 5 ms |

`Add` is an action, so gas is late after it. A version that could only revert would have left gas early, but a program
could not then have said why it failed. The planner keeps no sums: it assumes success, and parks any later read of that key.
Keeping sums would have chained the loans together again.

The earlier verdict on prefetching was right for the whole memory, 190 cache lines, and wrong for the 40 or so that matter: the
interpreter's store, the top of the program's stack and the end of its heap.

A deposit's tail takes 1.6 µs warm and about 6 in the window, and there are 4,500. The rest of the misses are inside the
interpreter's own tables, whose addresses it does not show. A compiler was not tried. It would shorten the warm part, which
is the smaller one. So `hot-programs` fills its window nearly to the end, and is the first scenario to slip when the machine is disturbed.
