# A restore locks a borrower in

Open. `known_an_account_that_owes_cannot_repay_a_loan` shows it.

**Found by** an independent test of restores, before release.

**How it shows.** In the backup a customer has pledged its vault shares for a loan. It then repays, redeems and withdraws. After the restore it owes that withdrawal, and cannot reach the shares until it brings outside money or the loan is enforced.

**Cause.** The restore collects the borrowed cash, and an account that owes may make no call that spends. The lender frees no pledge before repayment.

**Why it is open.** The venue cannot tell a repayment from a gift to a friend's program, and the cash is gone by then anyway. A lender that repays out of the pledge would mend it. That was not tried.
