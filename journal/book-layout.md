# How the books are laid out, and how their misses are hidden

**Problem.** A hundred million resting orders must take at most 100 bytes each, nothing may pause to
grow, and 2,000,000 operations a second leave about 300 ns for each on the matching thread. At that
size nearly every step of an operation misses the cache.

Figures come from `cargo bench -p kestrel-exchange`: 45% places, 45% cancels, 7% replaces and 3%
takes from 40,000 makers in 250 markets, with cancels drawn evenly from all resting orders, which is
the worst case for a cache. "Busy" runs shared 32 cores with a load average of 50 to 100; compare
those only within a line.

## Layout

This was the first. [The order path](order-path.md) later changed the order, the index and the levels.

| Part | Choice | Rejected on paper, and why |
|---|---|---|
| Order | 56 bytes in one arena, on two doubly linked lists: its level's and its stake's | Tombstones in a queue, as `matchcore` has: cheaper cancels, but memory grows with cancels, a sweep meets unbounded dead entries, and compaction is a pause. |
| Client id index | Open addressing, 8 bytes an entry, moved front to back 32 slots an insert | `hashbrown` rehashes everything at once. Chaining makes dependent misses that cannot be prefetched. |
| Levels | One hash table for all books, and a tree of 64-price bitmaps for order | Pages of levels are faster when dense, but one order a page costs 1 KB. |
| Memory | Reserved address space on huge pages | A vector copies gigabytes when it doubles. |

Undo needs no search. A removal records the two orders that it stood behind, and slots are reused
last in, first out, so undoing in reverse finds those neighbours in their old slots.

## Hiding the misses

A cancel touches an index entry, the order, four neighbours, a level, a stake and an account, in a
chain three deep.

1. **Three passes over a batch of 32** (commit `b517baf`). Each pass takes one link of every chain.
   The core idles through each pass, and then memory idles while the batch runs.
2. **A sliding pipeline** (kept). One hint for each operation starts its own first link, and the next
   links of the hints four and eight before it. Busy: the book alone went from 172 to 121 ns, with
   `matchcore` at 254 and 259 in the same runs.

On a quiet 32-core AMD EPYC, in nanoseconds an operation, as ranges over three runs. The later
commit also has the fixes under "Wrong guesses".

| Resting orders | Commit | Book alone | Exchange | `matchcore` 0.4 |
|---|---|---|---|---|
| 10,000; one market, 1,000 makers | `b517baf` | 87–90 | 182–194 | 94–102 |
| | `a525e18` | 80–85 | 175–178 | 108–113 |
| 1,000,000; one market, 1,000 makers | `b517baf` | 125–138 | 255–280 | 212–248 |
| | `a525e18` | 102–103 | 198–205 | 227–228 |
| 1,000,000; 250 markets | `b517baf` | 167–177 | 336–368 | 261–303 |
| | `a525e18` | 121–128 | 254–268 | 260–294 |
| | `a525e18`, no hints | | 574–590 | |
| 100,000,000; 30,000 ticks deep (one run) | `b517baf` | | 594 | |
| | `a525e18` | | 465 | |

With a million orders the book is 2.1 to 2.3 times as fast as `matchcore`, and the whole exchange a
little faster than it. With 10,000, where little misses, the book is only 1.3 to 1.4 times as fast and
the exchange is slower. `matchcore` takes one command at a time, so it gets no look-ahead; it also
keeps no client ids, account lists or deltas.

The state took 90 bytes an order at 100,000,000, and 73 at a million in one market. A million spread
over 40,000 makers and 250 markets took 129, because each pair of account and market costs about 115
bytes whatever it holds. While growing to 100,000,000, the slowest 2,000 operations took 3.9 ms.

## Wrong guesses

- **Matching would be the cost.** The first profile's top line was the kernel zeroing pages: a fresh
  journal for every boundary cost about 1.2 s a gigabyte in this virtual machine. Journals now go
  round, and two helper threads fault pages in ahead of any arena that grows.
- **The processor foresees sequential stores.** Not when they come 300 ns apart. Journal appends missed,
  and held up the store buffer. Prefetching 512 bytes ahead took the exchange from 1.29 to 1.17
  times `matchcore`'s time (busy). Building events in place instead of on the stack, and prefetching
  the list that a new stake joins, took it to 1.06.
- **Prefetching into the second-level cache would allow more misses in flight.** No gain: 0.44 of
  `matchcore`'s time against 0.47, inside the noise.
- **Huge pages from an arena's first byte would help the busiest accounts.** No gain that the noise
  let through, so small venues keep small pages.
- **Loading a maker's stake, account and neighbours together would speed up fills.** Three paired busy
  runs could not tell the two apart (317–338 against 320–358 ns), so it is not in.
- **Address space is free.** Reserving every arena's largest possible size came to 700 GB an exchange,
  and tests that run 200 at once ran out. Arenas now reserve a likely size, about 70 GB in all, and
  move if they outgrow it. A replica still cannot run under `ulimit -v` or strict overcommit.
- **150 ns an operation was in reach.** What is left stalls on the prefetch instructions themselves,
  which points to page walks: six or seven scattered pages an operation. Fewer needs another layout,
  or a second core.

## Loading

One thread loaded 100,000,000 orders in 43 s (commit `b517baf`, quiet), through the same primitives as
execution. A rebuild has 60 s in all. Now decoding, stakes, the id index, levels and storing each have
a thread, and batches of 1,024 pass through them in order: 15.5 s (one quiet run). The pipeline starts and drains with each
call: 20,000,000 orders took 18.3 s in pieces of 1 MB and 7.6 s in pieces of 32 MB (both busy).

## Off the matching thread

For a boundary of 2,000,000 operations (quiet), the programs' view took 220 to 270 ms to advance
while it searched each account for the market. Now it keeps stakes under the exchange's own numbers,
and takes 30 to 35 ms. Netting the journal into records went from 335–370 ms to 170–190 with a radix
sort and prefetching.
