# Sharing debt among withdrawals

## The problem

With an empty fund, [two kinds of crash](waterfall.md#what-the-searches-found) leave debt. Withdrawals went on in full, so [the last one bore it all](bugs/debt-fell-on-the-last-to-withdraw.md), and everyone had reason to run.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Stop all withdrawals while there is debt | One atom of rounding would close the venue |
| Pay less than was asked | A custodian that pays the amount of an accepted request would pay too much |
| Refuse what would leave less than the share | Asking again and again gets nearly everything out |
| Remember the share, and leave it in the account | It can be traded to a friend, unless every margin check looks it up |
| **Pay the amount, and move the share to the fund as a claim** | Chosen |

The share goes to the fund, so the venue's totals add up as before, and the debt that is shown is what the remaining accounts still share. That keeps the fraction the same for each:
nine accounts that own 1,000,000 of a venue that holds 900,000 each get 90%, and it ends with nothing.

The waterfall does not count that money as the fund's. Otherwise withdrawals would change who is deleveraged, and the operator could take it out as fees.

## Late deposits

At first a deposit [bore older debt](bugs/late-deposit-bore-older-debt.md) like any money. Again only the chosen way was built.

| Option | Why not |
|---|---|
| Refuse deposits while there is debt | Debt comes with a crash, which is when accounts need to add margin. Custody already has the money |
| Spare late money all debt | At one atom of debt everyone could withdraw and deposit again, and the next loss would fall on those who had not |
| Pay the share into the account, as a withdrawal in reverse | It would have to be taken back when the debt is covered, and may be gone by then |
| Note the share as a credit, and add all credits to the debt | Right while the debt stays or grows. If the operator covers half of 100,000 after a deposit of 9,000,000, the first old account still leaves 9.6% where 5% is due |
| **The same, but at most the rate at which older money alone bears the debt** | Chosen |

The exact rate `r` solves `r × N = debt + Σ min(credit, late money × r)`, which takes a walk through all late accounts. The sum is at most `C` and at most `L × r`, and each bound gives a rate from
two totals. The lower of them is exact when the rate has moved the same way for all late deposits, and otherwise too high.

It is also too high while an account keeps a credit for money that it has lost. I had missed that: a test expected 860,465 and got 858,247. Both errors favour those who wait, so neither starts a run,
and no withdrawal leaves more than the debt. A venue that holds nothing has no rate, so a credit is at most 10^9 times its deposit, which then bears a billionth of the debt.

Counting only the late money that an account still has would end the second error, and make a worse one. The venue cannot tell money that is lost from money that is with a friend or in a program. A late depositor could send its money away, let a friend
withdraw older money at the lower rate, and then fetch its own back to use the credit. Ending the credit for good instead would charge whoever parks money in a vault, or has a passing loss. Neither was built.

## What came later

Up to rules 6, shares returned only once the whole debt was covered. Rules 7 [return the excess sooner](returning-shares.md), and end the credit for money that is lost.
