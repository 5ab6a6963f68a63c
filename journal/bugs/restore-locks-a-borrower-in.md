# A restore locks a borrower in

Open. `known_an_account_that_owes_cannot_repay_a_loan` shows it.

**Found by** an independent test of restores, before release.

**How it shows.** In the backup a customer has pledged its vault shares for a loan. It then repays, redeems and withdraws. After the restore it owes that withdrawal, and cannot reach the shares until it brings outside money or the loan is enforced.

**Cause.** The restore collects the borrowed cash, and an account that owes may make no call that spends. The lender frees no pledge before repayment.

**Why it is open.** No rule of the venue can mend it. These were weighed by argument, and none was built:

| Option | Why not |
|---|---|
| Let a debtor's call spend | It has nothing to spend, since each close collects all that is free |
| Leave it the cash for a repayment | A repayment moves money to a program and changes that one's storage. So does a gift to a friend's program, and the venue sees no more of either |
| Let a lender repay out of the pledge, in the debtor's call | The pool would gain by that call, which is [how a debtor paid a friend](debtors-call-pays-a-friend.md) |

So the debt and the loan must be paid with outside money, or another account must enforce the loan. The pledge is not lost meanwhile.
