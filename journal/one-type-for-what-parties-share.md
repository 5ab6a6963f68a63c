# One type for what parties share

## The problem

Tests of 0.7.0 from outside found a dozen ways for one party to take a gateway's memory or to get others refused. The rules in `docs/contributors/budgets.md` were right, but each queue kept them by hand, and each new feature forgot one.

## What we chose

`Shares` had been the HTTP crate's. It moved into the gateway's core, where the shards, the pipes and FIX can use it too, and got three things.

| Addition | Why |
|---|---|
| A party is a *group* and perhaps a *member* | One rule serves a proxy's callers and a firm's keys: the group has a share, and its members share that. Read tokens are a group apart from those that trade |
| A small room for stops in every `Shares` | The party carries its lane. So whatever is charged further on, such as a look-up, uses the lane without knowing of it |
| Waiters stand in `Lines` and take turns | The old wait woke every waiter at each release, and walked all lines at each arrival. With 40,000 makers who return at once, that is 1.6 billion steps. Now a freed place wakes one |

The queue for signature checks uses the same `Lines`, so those behind a proxy now take turns at their proxy's turns.

## What we rejected

| Option | Why not |
|---|---|
| Count read tokens as strangers | A risk desk sends its kills with one, and would stand in line with everybody behind the same proxy |
| One lane for a customer's stops | The thief has one of the customer's keys or tokens, and could fill it with stops of its own |
| A share for every token, everywhere | A customer has up to 64 in each of 51 accounts, and so could take nearly all |
| Hand a subscription only a few KiB at a time, so that nothing need be counted | A follower words a whole block at once, and every slice would cost a change of threads |
| A hold on a spent identity, in place of remembering it | It would slow honest resends down |
