# A reversal after two debts costs a newcomer

**Found by** an independent test of the fixes of reversals. It is open.

**How it shows.** A deposit of 1,000,000 comes before the venue's debt. A newcomer deposits as much, the debt grows again, and the first deposit is reversed. The newcomer gets 954,918, where it would get 959,732 had that deposit never come. 0.7.0 gave it 940,520.

**Cause.** `spare_late_money` raises every credit by one factor. But the reversed deposit was a larger part of the first debt's base than of the second's. The rise must be worked out for each band between the credits' own rates. That was read from the code, and has not been tried.

**Test.** `known_reversing_an_early_deposit_after_two_debts_costs_a_newcomer`, which is expected to fail.
