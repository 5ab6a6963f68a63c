# Fresh memory

## The problem

Seconds two to four of every `peak` run had an order p99 of 220 to 270 ms, and later ones 120 to 170. A profile of
those seconds had the kernel zeroing pages on 4 to 6 cores in the 100 ms after a seal. That was half of the
publisher's time and a third of a gateway's link thread. In a virtual machine whose host backs memory only
on first use, one huge page takes milliseconds, and the thread that touches it first waits.

Everything grows in those seconds: the first full plans and journals, and the rings of recent blocks.

## Options

| Option | Result |
|---|---|
| Give freed memory back after 10 s (until 37ac2ad) | The allocator then purges all that is free, however recently it was used, so the faults return every 10 s |
| Touch a fixed amount at the start | Not built. It would not follow a state that grows, and every test cluster would pay for it |
| Never give memory back, and have a thread populate what will be handed out next | Chosen |

The thread needs no hook in the allocator. It allocates and frees one large block, which shows where the first large
gap is, and asks the kernel to populate that range. That changes no contents, so it does not matter who owns the range
by then. The reserve is a third of the process, and at most 96 MiB. It was 160 at first, which put a replica at `peak` just
over its memory goal.

It went in together with [paced planners and the slower fan-out of slow blocks](peak-latency.md), and was not
measured alone. With all three, the early spike was gone: those seconds gave 115, 121 and 110 ms.

The price is that a process keeps its largest size.

## Indexes

One spike was left in most runs, of 170 to 290 ms, in the second in which an index doubled. The books have their own
mappings and their own helper threads, but those ran three pages ahead of a move that fills a page in a few
milliseconds, and the matching thread took 60 ms of faults. The next half is now mapped when the index is seven eighths
full, and its first 256 MiB are populated before any entry moves.

## Wrong guess

That the first seconds were bad because caches and the planner's lessons were cold. They had one or two reruns, as
later seconds did.
