# Filing ladders on all threads

**It was built, gained nothing that we could measure, and was taken out again.** [The patch](ladders-on-all-threads.patch) has it.

## The problem

Orders wait while a slow block settles on the matching thread. The goal was 0.7 of the baseline's time in `panic` and 0.75 on hot vaults, and [the short path for bots](lost-races.md) had reached 0.94 and 1.
An estimate said that the rest could come from placing programs' quotes and booking their makers on the engine's other threads.

This is where settling went, in percent of `perf`'s samples before the seal, in `alone` on a busy Intel Xeon. No function has a tenth, and the hottest instructions are prefetches that wait for memory.

| Part | `hot-programs` | `panic` |
|---|---|---|
| Matching, and loading makers ahead | 15 | 19 |
| Booking both parties' fills | 8 | 9 |
| Placing quotes, and loading ahead for that | 11 | 16 |
| Sweeping old quotes | 6 | 6 |
| Scripts | 7 | 4 |
| The loop over calls, which loads their plans | 5 | 6 |
| Valuing vaults | 4 | 4 |
| Storage | 5 | 2 |
| Dozens of smaller parts | 39 | 34 |

## The design

A [rung](lazy-ladders.md) is a deep quote that has its id, event and margin, but is not yet in its book. Only requoted markets had them. The patch gives them to any batch of which three quarters would be rungs,
and chooses them after the batch's own takes. At the seal, the shards store the rungs that are left, and the groups of books queue them with the commands of the engine's stages. Nothing is undone after that point, so this needs no journal.

It did move the work. These are the orders of one block, and every run ended with the same hash as before.

| Scenario | Rungs before | Of those, filed by the matching thread | Rungs with the patch | Filed by the matching thread | By the workers |
|---|---|---|---|---|---|
| `peak` | 19,100 | 8,700 | 28,700 | 0 | 17,300 |
| `hot-programs` | 39,700 | 6,600 | 51,800 | 1,700 | 13,700 |
| `panic` | 7,000 | 5,500 | 15,100 | 6,300 | 7,200 |

## The result

One build chose the old or the new way at random for each block, in three or four processes side by side. We fitted each block's time with a term for the block and one for the process.
The third measure is from separate runs: the matching thread's samples while settling and sealing, divided by those in functions that the change does not touch. Each figure is new over old.

| Measure | `peak` | `hot-programs` | `panic` | `vault-storm` |
|---|---|---|---|---|
| The matching thread's CPU time, with 3 threads | 0.95 ± 0.03 | 1.02 ± 0.05 | 1.04 ± 0.02 | |
| The critical path, with 4 | 0.95 ± 0.05 | 1.08 ± 0.05 | 1.01 ± 0.06 | 0.97 ± 0.04 |
| Its samples, with 4; two pairs | 0.98 | 0.99 | 1.02 | |

The machine's load was 90 to 200 on 32 cores, so workers often came late. We have no figure from a quiet one, where `peak` may gain a twentieth. But `peak`'s window is the one that costs orders least.

## Why it lost

- **In a crash, half of a ladder cannot wait.** A vault prices its quotes from the last boundary, so in a falling market we expect its bids to trade or to become the best, and their sweeps to reach its own asks. The counts fit that.
- **On hot vaults, three quarters of the quotes were rungs already.** A rung still needs its checks, a search for its name and its event.
- **Our wrong guess was that the count of orders moved would show in the time.** All placing is only 11 to 16% of a window.

## Makers' bookings were not built

The makers' half of booking, with loading their stakes, is about 9% of a window. A fill's change to the book and its change to the maker share one entry of the undo journal, and a seal may cut a block after any call.
A later call may also read that maker, and then revert. Each of these would need bookings to be undone apart from their matching. Even at no cost for that, both ideas together stay far from 0.7.
