# A former sub-account kept what a reversal had taken

**Found by** an independent test of restores, on processes.

**How it showed.** A reversal took its money from a sub-account that was opened after the backup. The operator sent that account's deposit again, as advised. It withdrew the money, while its empty master owed.

**Cause.** Such an account comes back on its own, so its master's debts do not bind it.

**Fix.** `restore` says to send its deposits to the master, as it already left transfers there. That advice alone left the money free if it was not followed.
So the restore also sets the account to `reduce-only` if its master owes, which keeps it from withdrawing. Making it a sub-account again would need its master's keys and a new field in the log.

**Cost.** The operator lifts that status by hand. A debt that only a late replica brings to light sets none, so the advice still matters.

**Test.** `a_former_sub_account_cannot_withdraw_while_its_master_owes`, and `a_former_sub_accounts_deposit_is_to_go_to_its_master`.
