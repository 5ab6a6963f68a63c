# Cutting blocks into pieces, and the settling window

## Pieces

An order waits up to 100 ms for its block to close. Whatever is replicated or matched only after the
close adds to that. Small pieces leave little, but each costs five syncs and sixteen messages.

Order waits in ms on a 10 s copy of `core.toml`, three runs each, with a fixed time between pieces
(256205a with the piece's time and size edited; 32 cores of an AMD EPYC virtual machine). The slow lane still
used too much processor time then, so only the differences mean anything.

| A piece every | p50 | p99 |
|---|---|---|
| 1 ms | 98, 94, 95 | 253, 221, 254 |
| 5 ms | 79, 82, 92 | 170, 170, 407 |
| 20 ms | 83, 94, 84 | 164, 229, 187 |
| 100 ms: whole blocks | 121, 135, 126 | 209, 216, 201 |

Whole blocks cost about 40 ms at the median, as expected. We had expected 1 ms to be best or equal; its
overhead made it worse. 5 and 20 ms cannot be told apart in this noise. Since only the last pieces
matter for the wait, each now lasts a third of the time to the close, between 4 and 20 ms. That makes
about 9 a block, and the executor keeps up with them while it is under two thirds busy. We chose this
from the table, and did not measure it alone.

## Compressing pieces

We did not. With the benchmark's default mix, 8,000 makers and no calls, the log took about 23 bytes an
operation (6.6 MB for 290,000, preloading included). `zstd -1` shrank its 64 KiB blocks 2.2 times, at
166 MB/s on one busy core. At 300,000 operations/s the leader sends 28 MB/s in all, so there is nothing
to gain. At 2,000,000 it would send 184 MB/s, which is near a modest machine's limit; but matching was
the ceiling first. If it stops being so, compress each piece once, where it is cut.

## The window

We first counted the 60 ms window from the moment that the close was logged, to protect the grid. It
starved calls in two ways.

**Slow commits.** In the simulator's first run, 26 of 107 seeds never settled their calls: the window
was over before the executor saw the block. Its windows were as short as 5 ms, but any commit slower
than 60 ms, such as a distant majority's, would have done the same in production. The trial now starts
at the commit, and gets at least a third of the window.

**A busy executor.** Past capacity, matching reached every boundary late, and an 8 s run of
`headroom.toml` settled no call at all. After two lost windows the log now waits for the executor, and
gives it a whole one. The wait costs no throughput, since the executor is busy throughout, and
acknowledgements were already waiting for it. It applies only while the executor finishes blocks, so a
stuck one cannot stop the log. It is now the backstop to [rationing](overload.md), which keeps the grid.

**Its length.** On a 12 s copy of `peak.toml` (28b0067, a quiet 32-core machine), settling all 15,000
calls took about 55 ms, after 5 ms for the commit. With 60 ms, calls slipped and their p99 was 3.9 and
6.7 s, with order p99 135 and 170 ms. With 80 ms none slipped: call p99 2.1 s, order p99 164 ms. We
chose 72, between the two. A window is only used up when there are calls enough to fill it.
