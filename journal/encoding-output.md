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
| The allocator's largest entry | 58 | 4 |
| `memmove`, in the 40 largest entries | 79 | 23 |
| The whole thread | about 500 | 422 |

The first profile is by function and the second by function and caller, and they are of different
builds of a moving tree. They show the direction, not the size, of the gain.

## Why

The first design looked cheaper in a one-process benchmark, where the same thread did the freeing.
In a replica, each box was freed by another core, so the allocator's free lists ran through cold
memory and every allocation was a cache miss. Encoded at once, the same few boxes are reused from
the first-level cache, and an update leaves the thread as about 25 bytes instead of over 100.

Encoding was then about a fifth of the matching thread at 2,000,000 operations a second, half of it
`memcpy` calls for numbers of a few bytes. `codec::Append` avoids those, and brings it to about 15%.

The same lesson holds for the slow lane: finished runs, plans and undo logs are freed by the thread
that hashes the boundary, in bulk, and the seal only hands storage writes over.
