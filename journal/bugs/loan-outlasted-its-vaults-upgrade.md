# A loan that outlasted its vault's upgrade could not be enforced

**Found by** an independent trial from the guide, before release.

**How it showed.** A vault was upgraded to the same code while a loan of 490 was open. A supplier's 1,000 read as 510, and `Enforce` was refused for good.

**Cause.** The pool asked new code nothing, since that could make up any price.

**Fix.** The question is what a lie could gain. The new code holds the pledges, so it can void the loans whatever the pool does, and selling them on its word risks nothing more. `Enforce`, `Enforceable` and `Balance` now ask it.
A lie could take the idle cash through a loan or a withdrawal, so those still do not. Nor may the vault report a smaller pledge than the books have, which would make the loan count in full.
`Balance` now fails if the new code does, so `Shares` gives a supplier the number that it needs to leave.

**Tests.** `a_loan_that_outlasts_the_upgrade_counts_and_is_enforced_for_leavers_too` and `a_loan_that_falls_short_after_the_upgrade_is_auctioned`.
