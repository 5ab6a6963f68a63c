# Withdrawals in two steps, and reversals

## The problem

A withdrawal was final at once and named no destination, so custody could not refuse one. A deposit to the wrong account could not be taken back. [The manual](../docs/operators/customers.md) has the rules.

## Where pending money lives

| Option | Why not |
|---|---|
| In the account, as a hold | Every margin check and every liquidation would have to know of it |
| In a pool of the exchange's | Debt, the fund and each sum of money would gain a term |
| **Outside the exchange: a request is a withdrawal, and a void undoes it** | Chosen |

The price is that net deposits no longer equal what custody holds. `kestrel records custody` adds the pending requests.

A custody system written for one step pays every `Custody` event. So the steps are another event, `CustodyStep`, and a client of protocol 4 sees only a change of collateral.

Custody confirms first and pays afterwards. In the other order, a freeze or a hold could stop the confirmation of money that had already left.

## What a reversal cannot recover

It could become a debt, as after a restore. That would hold the withdrawals of a customer and take its later deposits, for a mistake of the operator's. Instead the answer says what is missing, and the
reversal can be run again. It also takes from sub-accounts, or moving the money there would defeat it.

## Restores

A restore takes a withdrawal in one step again by its amount alone. The new movements depend on each other, so the `Restore` entry carries them as they were sent.

What [comes to light later](../docs/operators/backups.md#replicas-that-join-late) meets a venue that has moved on. Only a confirmation stands for money that has left, so only that is
done again, and it travels as an ordinary paid withdrawal. That needed no new format. If the new history has voided the request meanwhile, the account owes the amount.
