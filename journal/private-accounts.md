# Private accounts

## The problem

Any key could read any account's positions, because any program could, and so hiding them at the gateway
was pointless. Meanwhile HTTP reads carry no signature, so a remote bot saw either nothing or everybody.

All options below were reasoned, not built, except where a test is named.

## What a program sees

| Option | Why not, or why |
|---|---|
| Every program that an account has ever called | Lenders would work unchanged. But one call to a stranger's program would expose an account for good |
| The sender of the whole call, at any depth | A vault could hand its depositor to a program that the depositor never chose |
| The direct caller, and a list of viewers | Chosen |

A viewer stands for its programs too. `crash-day.toml` has 400,000 holders and 100 bots, which would be 40 million
entries, and is 400,000 this way. It gives nothing away that the viewer could not publish by itself.

Viewers could count from the next boundary, like other reads. Closing an account would then take up to two seconds.
They count at once instead, and a plan's guess is confirmed at settling, as its other guesses are.

## Leaks beside the plain read

- `RequireMargin` gives free margin to the atom, by bisection.
- A read was late only if the block had touched the account, and the receipt shows late gas. A closed read is now always late.
- Judging a closed account takes a look at each of its positions, and charging for those would count them. It is charged for every listed market.
- The oracle's key belongs to the venue's account, whose updates show every deposit. It now gets only its own answers.
- `Liquidate` answered `MarketNotOpen` or `StalePrice` only for a position that exists and is below maintenance.

Rules 3 still leaked. One failing isolated position showed the whole account, `Liquidate` charged for its markets in 64s, and an order paid
for each hidden stop that went with a maker's position. Under rules 4 the tests build two venues that differ only in an account's secrets, and require equal
replies and gas. Showing a failing isolated pool as if it were the account's cross pool (reasoned) would not do for two of them, so its totals are zeros.

## A wrong guess

We first refused `Appraise` like the others. Twelve of the lender's tests then failed, and showed that a
borrower could lock a deployed pool's suppliers in for its 30 days of credit by staying private. That pool already
copes with an appraisal of none, so that is the reply now.

## Finding targets

The engine's watch knows only who is below the backstop, and a bot wants those below maintenance. A second watch would
cost every fill something, whether or not a bot asks. A query scans 5,000 accounts instead, most of them by their
margin bound alone, and pages are fixed so that a client can ask for them side by side.

## Tokens

| Option | Why not, or why |
|---|---|
| A list in each gateway's files | Gateways would keep something that matters, and customers would need the operator |
| A signed claim with an expiry | It cannot be revoked |
| A table of hashes in the state | A second kind of key, with its own limits, listing and revoking |
| The secret of an Ed25519 key that may only read | Chosen. The public half is the hash, and the native logon already misses no revocation |

It travels in the path, since the Python SDK drops a URL's password on its WebSocket.
