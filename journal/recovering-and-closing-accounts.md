# Recovering a key, and closing an account

**The problem.** A trial as a new operator lost the file of `open-account --new-key`. `grant-owner` was refused, since the account had an owner, and only a reversal of the deposit got the money out. Nothing could close an account either.
Both give the operator power over a customer's money, so most choices were about who could misuse them. None of it is on an order's path, and nothing was timed.

## Recovery

| Question | Options | Chosen, and why |
|---|---|---|
| Which clock runs the delay | The venue's time with a correction for each step; the count of blocks | Blocks. A step forward needs no code, and an outage, in which nobody can veto, does not count. |
| How a delay gets shorter | At once, with approval; after the old delay; only for later accounts | Only for later accounts, as for upgrades. At once, two keys could set one second and take any account. After the old delay, nobody could try it in a sandbox for a week. |
| When a key is born | At each place that adds a key or a role, and at the activation; one comparison at each close | The comparison. It covers restores, activations and changes of roles alike, and writes no row without safeguards. It also cancels a recovery whose key has gone, which is what one wants of a stolen key. |
| What becomes of the old owners | Revoke them; keep them | Keep them. An owner who missed the delay still has the account, and a true heir can revoke them. |

`grant-owner` already needed approval. But a restore can leave one full key, which may then add a second alone, and approve its own proposals with it.
The first idea was to mark that second key. It fails, since the two can add an unmarked third. Asking for old keys at every `grant-owner` would have stopped it for a week after each activation, and after safeguards go on.
So the venue notes only when a key was last added alone, and `grant-owner` waits for the delay from then. After that the venue cannot tell two people from one who has two keys.

## Closing

| Question | Options | Chosen, and why |
|---|---|---|
| Who drives it | A command that sends each step; the close | The close. A command would need an operator's action that trades for a customer at any price, and an approval for each step. |
| How it trades | As a taker in log order; as a liquidation; as a stop that is already due | The stop. A taker in log order would pass the makers' cancels, and a liquidation charges a fee and ends in deleveraging. The stop needed no new line in the exchange. |
| How far from the mark | The price band; the operator's slippage within it | Slippage, 1% by default. On a thin book the band alone would sell a healthy account cheaply. |
| Shares and loans | Redeem and repay for the customer; refuse | Refuse. Lock-ups, queues and pledges are each program's own rules. |
| After a restore | Go on; stop | Stop. An abandoned block may have changed the destination. |

A loan on a credit line is only in its lender's storage. Reading the example lender's rows in the engine would have made its layout a rule. So the command asks each program that the account has called, in a dry run, with the question that vaults put to their lenders.

A firm's kill switch refuses the closing's orders too, and a customer can use up its own rate limit. Either stalls a closing, which says why. The account can add no risk and take no money out meanwhile, so rules 7 left this.
That was wrong, since no operator can lift a kill switch. Rules 8 [make the orders the venue's](bugs/closings-orders-were-the-customers.md).
