# One reckoning for every flow of money

## The problem

Only customers' withdrawals and deposits took part in [sharing the venue's debt](sharing-debt.md). Fees, reversals and escrows [moved it between customers](bugs/flows-moved-the-venues-debt.md): by 20,779 of 363,636 in the worst run.

## Fees

| Option | Why not |
|---|---|
| Leave fees out of the rate's base | Customers would bear more from the first block. Every fill would move the rate, and the exchange does not know the fees for gas |
| Refuse fees during a debt | One atom of debt would lock all fees in |
| Pay the debt from the fees when any leave | It would spend the operator's money for good on a loss that the next mark may undo |
| **The venue's account is one more customer** | Chosen. The fees that must stay always cover the share |

## Reversals

The aim is a result as if the deposit had never come.

| Option | Result |
|---|---|
| Take the spent credit back at once, as a debt | Reasoned. A newcomer with no older money would owe 440 for a deposit of 400 |
| Collect everything as a withdrawal | Reasoned. Money that was never there would leave a share, so its customer would get less than an equal one |
| Tell late deposits by their block, and use the customer's average credit | Reasoned. It is wrong once the rate has moved between two deposits |
| **Note each late deposit's credit, and undo the withdrawals that it paid for** | Chosen. Those are owed again, and leave their share when they are collected |

## What failed

A search mixes deposits, reversals, requests, voids, fees, covers, memory, calls and closings. Then everybody settles up, and must be within 3.00 of its due, which is about 990,000.

| Fault | How it showed | Fix |
|---|---|---|
| A reversed deposit that could not be taken at once counted as older money | Customers differed by 17 | It stays late money, at the rate without it, until it is taken |
| Reversing an older deposit raised the rate for late money too | A customer with late money was 1,005 short | Every credit rises with the rate |
| A credit was taken back whole, although a cover had already cut it | A customer was 73 short | At most what it is worth at the present rate |

A reversal can also raise the exact rate while the shortfall stays, so it voids the last proof of a rate. After these, none of 2,000 seeds failed.

That search has one debt, and no vault. An independent test on processes then found four more faults.

| Fault | How it showed | Fix |
|---|---|---|
| Only the money that the customer still had was struck. The rest left the base when it came back from a vault | Equal customers got 181,802 and 169,898, and a newcomer 93,453 of 100,000 | All that is owed is struck at once, also of a reversal from before the debt. If a deposit pays it, the rate falls, and the excess comes back |
| Only an older deposit's reversal raised credits, although a late one bears newer debt | A newcomer got 96,198 of 100,000 | One formula for both. Each credit grows by as much as the part of the rate above the deposit's own |
| A second reversal took what the first had left owing for its own money, and missed a withdrawal | Equal customers got 380,645 and 361,290 | A customer has a row of what is struck and yet to be taken, and that is taken first. The search now ties money up in positions |
| In a debt from rules 7, a deposit without a noted credit got the customer's average | A real late deposit of 400,000 paid 363,636 | The activation gives each customer's late money to its last deposits |

## What it costs

Each deposit with a reference that comes during a debt has a row until the debt ends. A reversal looks at every customer with late money, and an activation during a debt at all the operator's references. None of it is on an order's path.

Whoever has left before an older deposit is reversed keeps the lower rate, as with any later rise. What a customer never pays of a reversal is missing for the last to leave.
