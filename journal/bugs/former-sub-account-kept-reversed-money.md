# A former sub-account kept what a reversal had taken

**Found by** an independent test of restores, on processes.

**How it showed.** A reversal took its money from a sub-account that was opened after the backup. The operator sent that account's deposit again, as advised. It withdrew the money, while its empty master owed.

**Cause.** Such an account comes back on its own, so its master's debts do not bind it.

**Fix.** `restore` says to send its deposits to the master, as it already left transfers there.

**Test.** `a_former_sub_accounts_deposit_is_to_go_to_its_master`.
