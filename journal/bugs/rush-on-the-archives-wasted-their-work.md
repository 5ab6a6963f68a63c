# Clients that resumed together got a fraction of what the archives read, and were dropped as stuck

## Found by

A reading of the collapse of one run of `scenarios/chaos.toml`, and then a small copy of its worst moment.

## How it showed

4,000 makers traded for 110 s, which is more than a replica keeps decoded. Then 3,600 of their streams were followed from the start, over 16 connections,
with all nodes on four cores of an overloaded machine. In single runs of 36 s:

| Gateways | Items a second, from the twelfth second |
|---|---|
| Before | 7,300 to 13,000 |
| With the limit below | 33,000 to 45,000, until most connections had been dropped |

Both runs dropped connections as `Stuck`. That part of the fix came afterwards, and was not run on processes.

## Cause

Each thread of a gateway kept 1,024 reads at the replicas. A replica drops a read that has waited for a second, and a reply counts only if a second replica gives it too.
Each dropped other reads, so most of what they served was thrown away and asked for again. A connection whose read did not get through for 11 s was then dropped,
and came back with all its resends.

## Fix

The number of reads at the archives grows while answers take under 600 ms, and falls by half or more when they do not. Other reads, such as a logon's, do not
wait behind them, and one that fails slowly keeps its place. A connection that waits for its turn in that queue is not dropped, as long as the queue moves.

The first version timed a read from when it was sent. An independent test of it found that syncs of 300 ms then shrank the number to one, and 600 streams took
over 20 s. A read is now timed from when its block was published, and a timeout counts only if blocks came on time meanwhile.

**This did not remove the cliff.** An archive reads a page for each item, so five give well under the 300,000 items a second of peak load, and a client goes
on trading while it waits. If most clients are further behind than a gateway's memory, their backlog grows faster than it is read. Refusing their orders
would not do, as cancels must pass. [Passes over whole blocks](lagging-streams-never-caught-up.md) do.

## Test

`a_rush_on_slow_archives_wastes_little_of_their_work_and_costs_nobody_its_connection`, and `only_a_wait_for_the_archives_shrinks_the_window`.

## Cost

A rush starts with 64 reads for each thread, and takes about seven round trips to reach 1,024.
