# A shorter order path, and smaller orders and stakes

**Problem.** The [first layout](book-layout.md) hid its cache misses, but missed three goals. With 10,000
resting orders the book was not twice as fast as `matchcore`. A million orders of 40,000 makers took 129
bytes each. And an operation took far longer at 100,000,000 orders than at a million.

Figures are nanoseconds an operation from `cargo bench -p kestrel-exchange -- --blocks 40`, on a 32-core
AMD EPYC virtual machine that ran other work. Compare them only within a line. *Small* is 10,000 orders
of 1,000 makers in one market, and *spread* a million of 40,000 makers in 250 markets. A *rebalance*
(`--rebalance --block 50000`) is a cancel-all and 200 orders, which make 34 trades.

## Kept

| Change | Why | Before and after |
|---|---|---|
| The index compares a cache line of eight hashes at once, and an order names its level (`b7d1c9e`) | A cancel probed slot by slot five times, and each probe ended in a branch that could not be predicted. | One run. Book: 63 to 43 small, 114 to 89 spread. Exchange: 156 to 122, and 254 to 224. |
| The order takes its market, side and price from that level (same commit) | The rest fits 48 bytes with no range narrowed. | 129 to 121 bytes an order |
| A stake is 32 bytes, with its position apart (`d07a068`) | Margin needs only how far it could go long and short. Most stakes of a wide quoter have never traded. | 121 to 96 bytes an order. One run, spread: 188 to 180. |
| Each fill loads the two orders behind it, a step apart (`c29df12`) | A fill waited on its order, stake, position, account and index entry in turn. | Medians of four. Rebalance: 55 to 48 µs. Spread: 152 to 148. |
| A hint also loads the next bucket (same commit) | About one bucket in 25 is full, and then the next was a miss. | Medians of four. Rebalance: 48 to 44 µs. Spread: 148 to 140. |
| A fill's margin check no longer works the fill out (`e3f2dcc`) | Realised profit and funding cancel out of it. | Medians of four, small: 94 to 88, inside the noise |
| A sweep loads its list from both ends (`af870e1`) | Each order of a list waits for the one before. | Rebalance, medians of six: 80 to 67 µs; in a second set of four, 70 to 66 |

A stake with a position takes 96 bytes, as before. If every stake of the spread case had one, its orders
would take about 120 bytes each.

## Lost

The first table's rows ran side by side in one process, taking turns a block at a time: three runs, and
one at 100,000,000. Separate processes differed by 20% with the same code, which hid such differences.

| Option | Small | Spread | 100,000,000 |
|---|---|---|---|
| What is kept | 106–118 | 175–194 | 498 |
| Hints in batches of four (`fb8bc78`) | 118–133 | 203–224 | 479 |
| A replacement's new level loaded ahead (`ae24ad9`) | 110–129 | 180–207 | 488 |

| Option | Result |
|---|---|
| Hints in batches of eight | 428 against 498 at 100,000,000 (one run), but 213 against 164 spread |
| Eight hints between stages instead of four | 158 against 148 spread |
| Two hints between stages, with the replacement's hint | No change up to a million; 469 against 498 at 100,000,000 (one run) |
| No hints while the state is small | About 5 ns faster small. It is a second mode that only a toy venue would enter. |
| Non-temporal prefetches for the journal | No change |
| A division without the compiler's branch for 32-bit dividends | No change |
| Inlining all of placing and cancelling | 96 against 88 small |

## What still stands in the way

**The small exchange** is level with `matchcore` on a busy machine, and about a fifth slower on an idle
one, where `matchcore` takes under 70 ns. No one part is the cause. Of about 82 ns, the book is 33. Leaving a
part out saved 11 ns for booking fills, 8 for margin, 4 for events and nothing for the journal.

**100,000,000 orders** gained only a tenth, so the fall from a million grew to about three times. A loop
of seven random prefetches and 800 additions shows why. Its turn took 63 ns over 2 MB, 107 over 1 GB and 353 over
8 GB, all on huge pages, and still 223 with the prefetches of eight turns side by side. So each far
page costs 30 to 50 ns that no look-ahead hides, most likely for translating its address twice in a
virtual machine. A cancel touches six: its index entry, its order and four neighbours. Only a layout that
leaves the neighbours alone would change that, such as tombstones, whose costs the first entry gives.

## Wrong guesses

- **Look-ahead had left only misses to fight.** The largest gain came with the book in the cache.
- **Streaming the journal through the cache would cost.** Without the journal, nothing was faster.
- **A tenth of the profile at 100,000,000 was replacements waiting for their level, so a hint would save it.**
  It saved 2%.
