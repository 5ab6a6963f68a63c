# Which thread encodes the output

## The problem

Every operation yields an update that must be numbered and encoded. Numbering is replicated state,
so it belongs on the matching thread. Encoding is not, and the plan was to move it off.

## Options

1. **Hand over events** (up to 67384da). The matching thread appends 64-byte events, with fills and
   receipts boxed, and another thread encodes and frees them.
2. **Encode at once.** Each request's events are encoded as soon as it has run, and freed. A slow
   block's events are encoded call by call and numbered at the seal, and a planner encodes the
   receipt of each call that it finishes.

Profiles of a follower's matching thread under `peak`, on separate 8-core machines, one run each:

| Milliseconds a second | Hand over | Encode at once |
|---|---|---|
| Allocator | 84 | under 15 |
| `memmove` | 79 | about 30 |
| The whole thread | about 500 | 422 |

The two runs were of different builds of a moving tree, so the last row is only a hint.

## Why

The first design looked cheaper in a one-process benchmark, where the same thread did the freeing.
In a replica, each box was freed by another core, so the allocator's free lists ran through cold
memory and every allocation was a cache miss. Encoded at once, the same few boxes are reused from
the first-level cache, and an update leaves the thread as about 25 bytes instead of over 100.

Encoding is now about an eighth of the matching thread at 2,000,000 operations a second. Half of that
was `memcpy` calls for numbers of one to four bytes, which `codec::Append` avoids.

The same lesson holds for the slow lane: finished runs, plans and undo logs are freed by the thread
that hashes the boundary, in bulk, and the seal only hands storage writes over.
