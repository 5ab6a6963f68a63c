# Sub-accounts, statuses and wallets

## The problem

Only the operator could open an account or move money between two, and it could not stop one customer without halting a market. [The manual](../docs/traders/rules.md#accounts-and-sub-accounts) has the rules.
None of it may push a maker off the [staged path](staged-engine.md), where a shard runs each account's requests by itself.

## One request, two accounts

| Option | Why not |
|---|---|
| Keep a master and its sub-accounts in one shard | A large maker would fill one core, and a transfer between customers crosses shards anyway |
| End the piece at each such request | Anyone could slow the venue with transfers |
| **Debit now, and credit at the close** | Chosen |

No client can tell, since a request is acknowledged after its close. Keys and revocations reach sub-accounts in the same way, as copies, so a logon looks up no master.

It first seemed that no transfer would have to end a piece. One from a sub-account to its master does: the master sends it, and it needs the margin of an account that another shard may be changing.
An account has 2,000 transfers a day.

The choice was wrong for money: [a client could tell](bugs/top-up-came-after-the-price.md). Under rules 6 every transfer ends the piece.

## Statuses and ceilings

An order reads one dense row by its account's slot, which has the status, the ceilings and the family already combined with the master's. The rare change does the combining.
Counts guard this: makers with sub-accounts and ceilings are all staged, and need no exact check of margin. The time was not measured.

The first version left that table out of the list of those that are stored. Ten tests that load the state again found it.

Ceilings are kept apart from raised limits. Under rules 4 a stored limit below the venue's had no effect, and it would have begun to bind at the activation.

## Signatures that name no venue

`withdraw3`, `usdSend` and `approveAgent` are signed in the same way for every venue, so one that was seen elsewhere could be sent here. They need a token in the base URL. A read token will not do, since owners hand
those to dashboards.

| Option | Why not |
|---|---|
| A new role of key | It changes the state and the wire, for what only the HTTP API cares about |
| An owner token is the preimage of a read token's secret | Built first. It needs no state, but no list could say which tokens move money |
| **An owner token's key is 8 fixed bytes and 24 of the token's hash** | Chosen. It needs no state either. A token never signs, so its key need not be a point of the curve |

`usdSend` names an address, and any account can add any address as its key. So the money goes only to an account for which the operator named that address as an owner.
