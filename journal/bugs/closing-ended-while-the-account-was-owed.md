# A closing ended while the account was still owed money

**Found by** a test of 0.7.0 from outside.

**How it showed.** After a restore, Ann owed Bob 400. Bob was paid 1,000 and closed, and the 400 then went into an account without keys.

**Cause.** A closing and a restore each had a list of what an account may have left. Only the restore's had debts to the account.

**Fix.** Both ask `first_left`. Under rules 8 a closing pays out what is there, and stays open until the debt is paid. `kestrel admin closing` names the debtor.

**Test.** `it_does_not_end_while_another_account_owes_it`.
