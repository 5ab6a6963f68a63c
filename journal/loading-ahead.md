# Loading ahead of orders and takers

## The problem

[The sliding pipeline](book-layout.md#hiding-the-misses) branched on each operation's kind at each of its steps, and hashed its keys again. It knew
nothing of replaces, or of the orders that a taker would meet. So each fill in a crash waited for five loads in a row.

## Hints

The decoder's thread now sorts operations into places, cancels and replaces, and hashes their keys. The matching thread takes eight of one kind through
one step at a time (`cf49213`). Hints now cost 185 instructions an operation. With scouts and lines, which came in the same commit, `panic`'s worst second
took 662, 765 and 724 ms against 939, 1,243 and 715. The three were not timed apart.

| Also tried | Result |
|---|---|
| Batches of 4 or 2, so that fewer prefetches queue at once | No gain that the noise let through |
| Non-temporal prefetches for the journals, to keep them out of the caches | 1,136 and 1,187 ns an operation against 1,057 and 1,163, on a busy machine |

## Scouts

A scout walks the book for a taker that has not run yet, one load a turn, and many walk at once.

| Design | Result |
|---|---|
| Each starts at the best price | `cf49213`. In a burst, all of them load the same few orders, which the first taker then removes |
| Each passes what earlier takers will take | `cb33f6b`. It reaches the right orders, but walks the same front again: a trade went from 3,724 to 4,770 instructions, and no time was gained |
| Each goes on from where the last one stopped | Kept (`09c2af5`): 0.86 of the time, both in sweeps and in `panic`, in runs side by side on a busy machine |

Scouts reach 87 to 95% of the orders that fill. Liquidations have none: [they gained too little](price-levels.md).

## Prices

A B-tree of 64-price words cost a search whenever a level came or went. One flat bitmap would have to move when the price does. Now a side is a tree
of 512-price lines, each one cache line, and a level remembers its line. A line's home follows from its prices, so a hint needs no search either.

With 128 homes a side, a million orders in 250 markets took 103 bytes each, against a goal of 100. There are now 32, which span 16,384 ticks.
