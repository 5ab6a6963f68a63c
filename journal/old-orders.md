# Dating orders that are older than the archive

The engine keeps only an order's present, so a live order whose placing had aged out had a null `timestamp` and `origSz`, and
typed clients refused the whole list. Only the last option was built.

| Option | Why not, or why |
|---|---|
| A time and a first size in every resting order | Exact, but about 12 more bytes to write, hash and checkpoint on the hottest path, for a rare question |
| A permanent record of each order that outlives its file | Up to a million rows every 10 s at peak, nearly doubling the records |
| Fold each dropped segment into a file of live orders | Decodes every update again, and a wiped replica would need one more thing copied |
| Order ids that count milliseconds | Free, but a wrong clock would spoil them for as long as it was ahead, and every id grows by three bytes |
| One row for each block that gives out an id, thinned with age; the size from the order's first fill | Chosen. It costs ten rows a second, and about 200,000 in all after a year of busy blocks |

What it gives up: past 32,768 busy blocks the time is late by up to two parts in that many of its age. The size is now
[the sum of its fills](bugs/old-orders-size-was-guessed.md).
