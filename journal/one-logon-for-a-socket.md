# One logon for a socket

## The problem

Recovering a signer takes 35 to 50 µs, or about half with a wallet's table. That is more than a whole native request. Checking in batches gave 17 to 25 µs, and our own
curve arithmetic 11.5, so the only large gain is not to check. A native client signs once, at its logon. [The figures](sockets-on-the-poll-loops.md#what-it-gains) say what the same gains on a socket.

## Why it is off by default

Whoever can write to such a socket trades as its wallet. A relay, or a client that signs with several wallets, would have all its actions taken for the first's. So the owner chooses it,
in the kind of a token. Clients already carry a token in their URL, so none changes.

## What logs on

| Condition | Without it |
|---|---|
| The action names this venue in its `vaultAddress` | A stolen token and any order that the wallet signed for Hyperliquid would log on |
| Its account is the token's, or a sub-account | A bound action needs no token. So anybody could bring a victim's action with a logon token of their own |
| It ran as new on this socket | A used action from a log would do |
| It is an order, a cancel or a modify | A `noop` has one field, so it does not show in which order its client signs fields. Later hashes would then differ from a resend's |

That was not enough. A logon whose fields are in Hyperliquid's order does not show whether its client sorts them, and a later action's resend then got `duplicate nonce`.
So a bound action now knows its answer by the mark of either order.

An answer does not say whether it is a first one. So until a socket has logged on, each fit action carries a cancel of a random id, which only its own answer can echo.
Asking beforehand whether the nonce is spent would cost the first action a block, and trust one reply's age.

At first we did not also require a recent nonce. [That was a bug](bugs/old-action-logged-a-thief-on.md).

The right needs no clock or watch of its own, since the engine checks the key and the token for every action. At first only the gateway watched the token, and verified
everything while it was over a second behind. One that was paused for less then ran an order after the revocation. No bound on a gateway's lag can close that gap.

An unverified action therefore names its token, in one more cancel of no order. A master's tokens have copies in its sub-accounts, so the check stays within one shard.
Such an action does not run at all, and spends no nonce, so whoever still has the socket cannot raise the wallet's floor. We considered a new operation, but that would have needed its own
place in the rules for held requests, debtors and rates, which a cancel already has. The mark itself has only 11 bits to spare.

An action of another wallet that is verified on such a socket gets 403 and not `err`, since a copy may run elsewhere. If its nonce is spent, it gets its first answer.

## In the benchmark

A bot has one socket, and with `web_logon` one wallet. So the largest begin their nonces a day back. A real maker of that size would use several sockets, and share fewer writes.
