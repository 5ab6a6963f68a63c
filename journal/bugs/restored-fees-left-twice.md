# Withdrawn fees left twice after a restore

**Found by** an independent test of restores, on processes.

**How it showed.** Trades after the backup earned 200 of fees, which the operator withdrew. `restore` said that they were taken again. The traders had them back, and withdrew all: 20,200 left where 20,000 had come.

**Cause.** The fees just went negative, which nothing counts as debt.

**Fix.** Under rules 6 the insurance fund pays what the fees lack. If it cannot, the venue is in debt, which withdrawals share. `restore` names the sum to return.

**Test.** `withdrawn_fees_that_the_backup_lacks_are_listed_and_fall_on_the_insurance_fund`.
