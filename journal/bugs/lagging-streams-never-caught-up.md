# Clients that were behind a gateway's memory, and went on trading, never caught up

## Found by

[The collapse of `scenarios/chaos.toml`](chaos-run-collapses.md), and then `scenarios/chaos-behind.toml`, which is its worst moment without any fault of a node.

## How it showed

8,000 makers send 80,000 operations a second. All stop reading for a minute, and then reconnect. One run each, on a crowded machine:

| | Before | After |
|---|---|---|
| Level again | 7 minutes after the load had ended | 22 s after the reconnection, under load |
| Connections dropped as `Stuck` | 786 | 0 |

A first try, with 20 s at 40,000 a second, did catch up: all of it fitted the 256 MiB of pages that a replica keeps decoded.

## Cause

A stream's history costs an archive a page of 16 KiB for each item. Five archives gave about 20,000 items a second, and the makers added 80,000.
One busy stream could do the same alone, as its pages come one round trip at a time.

## Fix

A gateway's thread names all its lagging streams and a first block. A replica reads up to 32 MiB of whole blocks once, and picks out their items.
Where it stops follows from the items alone, so two replicas give the same reply wherever they stand, and two must.

The invariant: a follower takes from a pass only the item right after its cursor, and its own read stays under way. So a pass can only save time. Errors, the jump in
numbers at a restore and the end of catching up are decided as before.

A cursor does not say which block it is in. The followers' own reads show that, so a pass is tried at most once a second, where most of them stand. It goes on while it hands out
more items than it reads pages, which is when it is cheaper than their reads. Three can take turns, so a reader of old history does not hold up a crowd.

Not chosen:

- Refilling the gateway's memory: it would have to hold the whole gap.
- Merging the lookups that wait at a replica: it sees a few hundred streams at a time, and would read the blocks again for each batch.
- Starting from the last block that a client has heard of: a welcome raises that to the present, so it is lost at the second reconnection.

Three things failed on the way:

- A pass queued behind the lookups at a replica, and barely gained on the feed. Passes now go first, for up to half of the time.
- Passes took equal turns, so one for a few stragglers slowed the crowd's. Turns now follow the items handed out.
- On a starved machine a step of 32 MiB took over the 2 s of a query, and nearly all were wasted. Slow steps now halve, down to 4 MiB.

## Test

`a_crowd_that_goes_on_trading_catches_up`, `one_stream_that_outruns_its_pages_catches_up`, `a_pass_believes_no_single_replica_and_outlasts_replicas_that_fail`,
`archives_that_are_too_slow_for_whole_steps_are_asked_for_shorter_ones`, `a_client_that_does_not_read_holds_up_no_pass_and_loses_nothing`, and the archive's `sweeps`.

## Cost

A new query on links of version 4, so it needs two upgraded replicas. While a pass is under way, a thread has at most 32 other reads at the archives, of 32 items each if more wait.
