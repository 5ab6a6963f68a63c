# What a busy replica's memory holds

## The problem

A replica may use 1.5 times its state, plus 1 GB. With 8 GB of state that is easy. At `peak` the state ends at
228 MiB, which allows about 1,300, and a replica took 1,630.

## Where it went

An allocator that counted live bytes by thread and size, and the process's mappings, gave this at f5d9a23, in MiB:

| | |
|---|---|
| The state's arenas and indexes | 230 |
| The boundary view's copy of the stakes | 88 |
| Two journals | 150 |
| Live on the heap: the feed's ring | 200, for a ring of 128 |
| Live on the heap: the log's cache, plans and the rest | 270 |
| Kept [ready](page-faults.md) | 96 |
| Held by the allocator, but not in use | 540 |

The guess had been plans and parked runs. They are 85 MiB. The largest part was nobody's: mimalloc gives each thread 4 MiB for each
size class between 84 and 512 KiB, huge pages make all of that resident, and feeds, log pieces and socket buffers come in every such size.

## Options

Peak memory of the five replicas, in MiB. One 30 s run to a cell, on a 32-core EPYC:

| Change | `peak` | `hot-programs` | `crowd` |
|---|---|---|---|
| None | 1,625 to 1,637 | 1,781 to 1,905 | 2,020 to 2,186 |
| The allocator built without those pages | 1,367 to 1,429 | 1,835 to 1,907, with most calls slipping | |
| And kept runs without spare room, and the view's stakes stored as the exchange's are (0cb1a4c) | 1,273 to 1,305, and one 1,465 | 1,437, one replica | 1,638 to 1,654 |

The ring's pieces had been reserved at exactly the size at which they are cut, so the last update doubled them. The view
had 80 bytes for each stake, although most have never traded and need 32.

Three alternating pairs of 15 s runs showed no cost in time, through much noise. Order p99 in ms:

| | Before | After |
|---|---|---|
| `hot-programs` | 125, 118, 130 | 126, 118, 116 |
| `headroom` | 267, 140, 139 | 178, 228, 125 |

## What is left

Journals, plans and queues grow with the rate, and not with the state. So `headroom` still takes about 1,800 MiB for 370 of
state, and a queue of calls that slip adds up to 512. Smaller rings would close part of the gap, but they are what lets
[clients ride out a restart](fault-runs.md#a-resumption-that-never-ended).
