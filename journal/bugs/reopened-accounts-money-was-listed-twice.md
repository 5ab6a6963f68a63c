# A reopened account's money was listed twice

**Found by** an independent test of restores, on processes.

**How it showed.** A lost account was opened again under the reference that `restore` named. A further restore set its old number aside, and said to send the money to both accounts.

**Cause.** A number that was set aside did not count as being back.

**Fix.** It does. `restore` also names what the second account spent of that money, to be recovered from the first.

**Test.** `a_reopened_accounts_money_counts_once_if_its_old_number_is_set_aside`.
