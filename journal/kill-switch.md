# A kill switch and limits of the firm's own

## The problem

In a trial as a new user, a firm could not stop its own bot. The master's cancel-all left its sub-accounts' quotes. After a
cancel-all in the sub-account the bot quoted again, removed its protection and raised its leverage. An order of 13 million
rested in an account of 1 million. Only the operator could freeze an account, and a revoked key kept its orders.

## The choices

**Where it is stored.** The first idea was to let a firm set the operator's own statuses and ceilings. One row cannot say who
has set it, so either party could lift the other's. `frozen` also stops withdrawals and transfers, and a firm that has just
lost its stops must be able to send margin to a sub-account. So the firm has a table of its own, checked at the same places as
the status. It has no rows before rules 7, and the operator's row keeps its format.

**One flag for each account, or two levels.** With one flag, a kill of the family would set 51 of them, and a lift of the
family would also free a desk that had been stopped for reasons of its own. Two levels work as the statuses do, and cover
later sub-accounts without a special case. The price is that lifting one account does nothing while the family's switch is on.
So the command prints what holds after every change.

**No third state.** After a kill, a firm needs to close positions without letting its bots open any. An empty list of
markets does that, since reduce-only orders pass every limit.

**The largest position.** The first design checked it only on entry, against the exposure that margin uses. That has two holes:

- An account that is long 100, with a limit of 10, can sell 200. Its exposure does not rise, and it ends short 100.
- With a check for each side, it can still offer 105 and then close the 100 with a reduce-only order, which counts for no
  exposure. It ends short 105.

So entry checks the order's side, and every fill checks again, where the market's cap is checked. That also gave the sum over
a family for one comparison, and made it needless to pull orders when a limit is lowered. An order that fails at its fill is
removed as `MarginShort`, as it is for the market's cap.

**What a kill may cost.** No rate limit may hold it back, since the bot that it is meant to stop can use that limit up. So a
repeat does nothing, and the *lift* pays: it uses the allowance, and counts the look at the family's stakes. Cancelling calls
scans the queue, so that is done once at the close for all of a block's kills, up to the last call that was queued at each.

**Restores.** Statuses are carried over as rights, which also reach a venue from a replica that returns late. A right is a small
fixed key, and a list of markets does not fit in one. The limits are therefore a setting, as ceilings are: the restore keeps the
stricter of each field, and a late replica's news is reported and not applied. That is a real gap for a kill in the last
moments, and the manual tells firms to read their limits after a restore.

## What it costs others

An account without limits pays one more flag in the 16-byte bound that each order already loads. Shards check the limits
themselves, so an account with limits stays on the parallel paths. A change ends a piece's stages, as a transfer does.

The engine agreed with the model on 700 random histories with firms, and on 1,000 of markets that match side by side.
