# Whole backups, and histories

## The problem

With the released binary: trade, wait 1.5 s, stop cleanly. `verify` reached boundary 10 and `backup` boundary 8,
because a backup was only a checkpoint. Then restore, make four more trades, and resume after trade 5 of the old
history: one trade came, with no error. Three were skipped, and the client kept two that no longer existed.

The options below were reasoned through, and only the chosen ones built. They differ in which answers are right,
not in a figure that could be measured.

## What a backup holds

Copying the log up to the saved commit index is not enough. That index is saved with the next write, so the entry
that acknowledged the last fill is beyond it after a kill. A backup takes every entry. Those that were never
committed were in doubt for their clients, who must already allow for their running.

A log that has lost its last file is valid in every byte. The runs and the archive give it away, since they show
that more was executed. A backup lists its files' checksums in `identity.json`, and not in a file beside it: a copy
that lost that file and its log would look exactly like a backup of the first release.

Earlier boundaries came almost free. A checkpoint is shards and runs, so a manifest with an earlier stamp names an
earlier state, as far back as the newest shard.

## Telling cursors apart

| Option | Why not, or why |
|---|---|
| A cursor is a history and a number | Exact, and keeps numbers consecutive. But released clients, `--after` and `kestrelHistory` send a bare number. Above the fork that is ambiguous, so either they get a wrong stream or they can never resume again |
| Refuse bare numbers above the fork for some days | The same, with a timer |
| Jump by a fixed amount | A second restore of one backup jumps to the same place |
| Jump to a random floor | Below 2^53 there is room for few wide ranges, and a restore of a restored venue must go up |
| **Jump to a floor that follows from the time** | Needs no memory of the abandoned history, which is just what a restore lacks |

The floor rises by 4,096 a millisecond, so an abandoned stream would need 4 million items a second to catch it.
The price is one legal gap in each stream, and numbers of 8 bytes on the wire where they had 2 to 4.

The first release's client stops with an error at that gap, even after its order has filled, and a retry doubled a
position. So a restored venue now turns protocol 1 away at the logon.

Two readers did arithmetic on cursors. The command line and the HTTP ledgers found the last items by subtracting,
which would land in the gap, and read on until the cursor reached the stream's end, which it never would if that
were a bare floor. So the end is always a real item, and `CursorBefore` does the counting.

Block numbers could not jump: the archive and the checkpoint's runs are consecutive throughout. So protocol 2 names
the history beside the last block seen, and only on a restored venue.

Signed HTTP bodies can be sent by anybody for two days, and a restore forgets which ran. Their nonces are times, so
the history's own time is a floor for them. Native session ids have no agreed unit, and get no such floor.

## Agreeing on the id

`restore` runs alone on each voter, so it cannot draw the id, and the backup cannot supply it.

| Option | Why not, or why |
|---|---|
| The operator types one id on every voter | Breaks the released procedure, and a reused command line reuses the id |
| The first leader logs it | A voter that had the entry, but not its commit, would still pass for freshly restored, and could carry the first restore's log into a second |
| Wait for every voter | Simple, but a restore is when machines are missing |
| A majority elects a voter to name it, before consensus starts | Built first, and released in `d5e6dfa`. See below |
| **The id is a function of the founders' tickets** | No election and no timer. The operator says who the founders are, and by default says nothing |

I wrote of the election that it need not be safe by itself, since of two histories only one could have a majority.
That was wrong, because the later id stopped the earlier one whether it had a majority or not. Pausing two voters as
each joined made four replicas abandon an acknowledged deposit for a history that one had joined.

A typed id was weighed again. The same line from the shell's history, run for a second restore, would found the same
history twice, with the same floors and different logs. Nothing that a restore can count on remembers the first.
A ticket is fresh because the folder is. It also tells a late founder from a second restore, which a list of who
had joined could not. The price is a flag when voters are missing, where a majority used to be enough.

A ticket was at first kept in the folder alone. A copy that was made while the replica waited could then join a second
time, and vote without doubt. So the witness, which no copy has, now says whether a ticket is unspent.

## Which of two histories stands

Ids are times, so a first restore with clocks 8 hours ahead outranked a second. A note of the last id, beside the
cluster file, would fix that only while the hosts are the same. Seen from inside, "the old folders of a majority were
put back" and "the new history has a lower id" are the same, so no rule on ids can be right for both. The rule now
uses what is certain. A descendant is later. Otherwise only the history that has a majority can run, so the other
gives way, which can never cost a running venue anything. The id decides only whether the folder is marked for good.

I first let an empty replica with `--create` take the original history if no peer answered. A test that restarted
all five at once showed the mistake: a wiped replica with the flag left on asked too early, and then stopped as
abandoned. It now needs every other voter to say that it is empty too, which founding needed anyway.

## Gateways

A gateway caches the feed, ledgers, listings, receipts and each address's account. The last is the dangerous one:
after a restore an address can belong to another account. Clearing each cache would race with requests under way,
and miss the next cache that is added. The process executes itself again instead.
