# FIX's names in the state

## The problem

A FIX session rebuilt what it knew from the archive, which is slow, partial and bounded. Tests from outside showed what that cost. A duplicate traded again in three ways, a cancel missed a
replaced order, a busy maker could not log on, and resends ran at ten a second.

The rule now is that whatever a session relies on comes from the replicated state. The archive only adds to it, and where neither can tell, the order is refused.

## What the state keeps

For each account that uses FIX: the ids of its last 2,000 orders, the later names among its last 2,000 names, the last name of each live order, and one time. An operation `Name` follows each
order, cancel and replace. Its result tells a later name to the stream, so drop copies and replays have it too.

| Option | Why not, or why |
|---|---|
| A replace gives its order a new tag | A name of 27 characters takes 178 bits. It fits in the client id and the tag together, and the id cannot change |
| The engine knows FIX's orders by a mark in their ids | It adds a test to every order in three fast paths, and has no room for a later name |
| The engine rejects duplicates itself | It would have to bar an order by a later operation, or put the name first. Only a request's first operation makes way for itself. The fence makes a session's view final. That was a wrong guess for two `SenderCompID`s, which both ran a name that they sent together. So the engine now [rejects a repeat](bugs/two-sessions-ran-one-name.md) as well |
| Keep every name | Nothing bounds that |
| **An operation that only records** | Orders of other protocols pay one comparison for each request |

Shards accept an order before its book has filed it. So a shard knows neither whether a replace has succeeded nor whether an order is live, and either guess would split replicas that run in
stages from those that run in turn. A named replace therefore runs on the matching thread, and old names are forgotten at the close. Matching a name to its order's price and size at the close would
have kept replaces in the shards, but takes a rejected replace for an accepted one if it changes nothing.

A first draft indexed only each order's last name, and deleted that when its id was used again. A replica that loaded a checkpoint would then have taken the name before for the last. The index now
has every row.

## A resend that nobody remembers

With bounded memory, an unknown name is either new or forgotten, and only the client's `TransactTime` can tell which. It may only ever lead to a refusal.

| Option | Why not, or why |
|---|---|
| Reject an order whose time is ahead | It is sound, but stops firms that write local time, and that trade today |
| A floor, as for nonces: the latest time among forgotten names | It needs no archive. But a burst of over 2,000 orders within one second, in whole seconds, has all its resends refused |
| The most that the account's times have ever been ahead | One wrong order spoils the account for good |
| **The latest time that was over 30 s ahead when its order ran** | Any other order that the archive has dropped was made before the archive's start and those 30 s. It heals as time passes. A tester's order of 2099 showed that it did not, so times over a day ahead are now kept apart, as a range |

## A resent replace

To skip each replace that is known to have run would be wrong. An earlier one may have been refused or forgotten, and would now run last. So once a resent replace of an order has run, the later
ones run again too, and the order ends as the client last asked.

That was not enough. A replay answers the later replace but not the earlier one's rejection, so a client may resend only the earlier. If the order got its last name after the cursor, an unknown
resend now runs only if it names that one, or comes behind its resend.

## What it costs

None of this has been timed.

- A FIX order, cancel or replace is two operations in a gateway's window, where it was one. The account's rate limit counts one.
- A FIX order changes three rows of the state. An account's names take about 50 KB.
- A FIX replace leaves its shard, as a change of leverage does.
- There is a new operation, a new event and two queries, all from rules 8 on. Clients of 0.7.0 read the event as `Done`.

The state has no room for each order's turnover. So a logon reads the account's last 1,000 fills if it needs any, and `AvgPx` is still 0 for an order that has earlier ones.

## How it is checked

`tests/compat/test_fix_record.py` has a firm trade through lost connections, a frozen gateway, a frozen leader and an archive that ages, and then checks all that it heard. It fails on 0.7.0, and
on a record to which a second run of an order is added.
