# A debtor's call can pay a friend

Open.

**Found by** an independent test of reversals, on processes.

**How it shows.** An account that owes calls its own program, which pays it one atom and a friend 89,000. The call commits.

**Cause.** `leaves_debtor_unpaid` asks only whether the call paid its sender anything.

No fix was tried. Barring other payments would not stop a call that gives claims away in storage. A freeze bars all its calls.

**Test.** `known_a_debtors_call_that_pays_it_one_atom_can_pay_a_friend_the_rest`.
