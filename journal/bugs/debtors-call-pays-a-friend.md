# A debtor's call could pay a friend

**Found by** an independent test of reversals, on processes.

**How it showed.** An account that owed called its own program, which paid it one atom and a friend 89,000. The call committed.

**Cause.** The venue asked only whether the call had paid its sender anything.

**Fix.** The sender must be the only one that gains money by the call, net, with a program's cash and account counted as one.

**Cost.** A debtor's redemption that would serve a vault's queue reverts, until somebody else has served that.

**Test.** `a_debtors_call_reverts_if_anybody_else_gains_money_by_it`.

## What is left

A program can pay the friend in the friend's own call, or trade the money away. No rule on the debtor's calls reaches that, and the venue cannot tell which of a program's money is whose.
Stopping the programs that a debtor owns would lock their other users in for its debt, and would miss a program that the friend deployed. So the operator must pause such a program.
`known_a_program_can_pay_a_debtors_friend_in_the_friends_own_call` shows it.
