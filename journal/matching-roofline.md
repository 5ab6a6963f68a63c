# How far matching is from the hardware

## The problem

At `83984e2` the matching thread needed 1.3 s for `panic`'s worst second, so orders queued and were refused. A place took
1,630 instructions and a trade 5,800. Makers' orders, programs' ladders, liquidations and replay all run through that code.

## The floor

A *floor* is a bare loop that does the necessary work on the same traffic, with no rare cases. Estimates on paper had come out
three to four times lower than such loops, so `cargo bench -p kestrel-exchange -- --units` runs one beside the exchange, and
checks that both trade the same value.

On an AMD EPYC at 3.4 GHz, a dependent load takes 1.2, 4.4 and 17 ns from the three caches, and 190 to 280 from memory. One that was
prefetched costs 5 ns, and 19 with 8 GB of state. What nothing has touched for 10 ms counts as in memory.

| Unit | Floor | At `83984e2` |
|---|---|---|
| A calm operation among a million resting orders | 69 to 119 ns; 540 instructions | 370 to 480 ns; 1,645 |
| Among 100 million | 310 ns in this layout | 717 ns |
| A trade in a crash | 150 ns; 800 instructions (estimated) | 1,230 ns; 6,000 |
| A removal by cancel-all | 60 ns (estimated) | 760 ns |
| A liquidation | 300 ns (estimated) | 4,300 ns |

## Trials before this work

These were throwaway changes to `83984e2`. Each figure is the time after over the time before.

| Change | `panic` | Calm |
|---|---|---|
| Fills hashed by the encoder, their boxes reused, and no division for rich makers | 0.76 to 0.89 | 0.95 |
| Counts inside the level, flat requests, event buffers that keep their size | 0.88 | 0.87 |
| A flat bitmap of prices, and hints for replaces | 0.89 | 0.92 |
| A profile-guided build with fat LTO | 0.95 (`crash-day`) | 0.87 |
| Scouts | 0.96 | 0.97 |
| All of them, with a cheaper levy | 0.51 to 0.69 | 0.73 to 0.86 |

A higher cap on liquidations, LTO or newer instructions without a profile, and a shorter window for settling did not help.

## What each step gained

The example `alone` runs a scenario's own traffic through one state machine, and prints each thread's CPU time and the last hash.
Every step kept that hash. Instructions are callgrind's, for the whole matching thread: half places and half cancels, or takers
that each meet about eleven orders. The times are three alternating runs on a shared host of CPU family 25.

| Step | Commit | Instructions: a place or cancel | A trade | Orders in `panic`'s worst second, ms | `peak`, ns an operation |
|---|---|---|---|---|---|
| The last release | `83984e2` | 1,574 | 5,843 | 1,028; 1,058; 671 | 575; 717; 488 |
| Rules 4 | `e84568b` | 1,583 | 6,056 | 939; 1,243; 715 | 538; 845; 464 |
| [Hints in batches, scouts, lines of prices](loading-ahead.md) | `cf49213` | 1,537 | 6,111 | 662; 765; 724 | 543; 818; 543 |
| [A plain path for resting orders](plain-path.md) | `d060a1e` | 1,260 | 5,448 | 696; 745; 962 | 558; 485; 720 |
| The encoder hashes fills, and output is reused | `46b3d4d` | 1,186 | 3,724 | 577; 533; 554 | 460; 501; 589 |
| Homes for lines; scouts pass earlier takers | `cb33f6b` | 1,162 | 4,770 | 567; 692; 798 | 564; 432; 578 |
| A plain run of fills | `1a216a2` | 1,161 | 2,241 | 441; 491; 713 | 413; 627; 751 |

The host's noise is larger than most single steps. Only the counts show each step's gain, and the times show that the crash's
orders take about half as long in two runs, and no less in the third. **They show no gain on a calm day.** Two later steps are not in the table:
loading whole requests ahead (`e0ecfdc`, not timed by itself), and scouts that resume (`09c2af5`, 0.86 of the time in `panic`).

With those, at `24ea6de`, the counts are 1,164 and 2,205. Side by side with the last release on a busy host of family 26, the matching thread's whole
worst second took 0.53, 0.64 and 0.60 of the time, and its orders 0.40, 0.57 and 0.50.

Prices, liquidations and closes are in [price levels](price-levels.md), and the figures of this build [beside the others](figures-before-the-fixes.md#the-engine-alone).

## What stands in the way

The goals were 700 and 1,200 instructions, and a sixth of `panic`'s time. All three are missed.

- Of 1,161, a place's own work is about 890 and a cancel's 500. The state machine adds 243 to each for sessions and updates, and hints 185. So
  a free exchange would leave 430.
- The run of fills alone takes 1,437 a trade. Much of that is writing: two 128-bit fills, a trade, and journal entries for the order, the level,
  the stake, the position and the account.
- **The wrong guess was that instructions are the cost.** A quarter fewer did not shorten a calm operation. There, 45% of the time is in the
  code that only issues prefetches, which points to page walks, as it did [before](book-layout.md#wrong-guesses). A cancel still touches six or seven pages.

Not tried: queues as arrays, so that a cancel leaves its neighbours alone; one journal entry for a fill; stages on a second core; a profile-guided build of this code.
The first is the one that would lower the count of pages.
