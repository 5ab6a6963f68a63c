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

## Moving it off after all

With a seal holding up 60 ms of orders, what counts is how fast the matching thread alone gets through them. A profile
by caller, under `peak`, in milliseconds a second (one run each, a 32-core EPYC):

| | Encode at once (d635906) | Hand over whole pieces (7d2b097) |
|---|---|---|
| Decoding and freeing requests | 46 | 0 |
| Numbering and encoding updates | 49 | 15 |
| Settling, with its events | 58 | 42 |
| The whole thread | 350 | 235 |

The second build also has fewer page faults and quieter neighbours, so not all of the last two rows is this change.

The cold allocations that sank the first attempt are still there, and cost 2 to 3 ms a second at `peak` and 13 in `crash-day`. Only
fills and transfers are boxed. What differs is that nothing is copied for an update: the piece keeps the exchange's
own list of events, and beside it one number for each and one range for each answer. Fills are still encoded once on the
matching thread, for the digest that the state hash covers.

A slow block's 4 MB now leave in parts of 120 KiB, so that encoding, TLS and a gateway's sorting overlap. Before, they
ran one after another in front of the next fast block.

The decoder stage, [dropped once](replica-stages.md) for want of evidence, is back. This time the executor asks for the
next batch before it has finished the last, without which the two never ran side by side. On one machine `headroom`
went from 1,500,000 operations a second with refusals to all 2,000,000, at 118 to 128 ms in most seconds.
