# A withdrawal's share of the debt can be too high

Open.

**Found by** a test of [late deposits](../sharing-debt.md#late-deposits), and by reading the formula.

**How it shows.** A withdrawal leaves more behind than its part of the debt, in three ways. Each favours those who wait, and all shares return once the whole debt is covered.

| Way | Cause | Test |
|---|---|---|
| Late deposits met different rates | The rate comes from two totals, which only bound the exact one | `known_late_deposits_at_different_rates_raise_the_others_shares` |
| An account has lost its late money | Its credit still counts | `known_credit_for_lost_money_raises_the_others_shares` |
| The operator covers part of the debt | Shares return all together | `known_covering_part_of_the_debt_returns_nothing_to_earlier_leavers` |

**Tried.** The exact rate was built, by going through the late accounts until the rate stood. It mended the first way, and not the second. But every deposit, withdrawal and reading of an account needs the rate.
In a test build, 2,000 late deposits took 0.13 s and 20,000 took 15 s, the last of them 1.5 ms each. Debt comes with a crash, when every maker deposits and reads, so that would stop matching. It was undone.
An index of the late accounts by rate, with running sums, would avoid the walk. It would have to follow every undo and load, and was not built.

**The second way has no fix.** Money that is lost and money that is with a friend leave the same log. A rule that ends the credit for both charges an honest depositor for older debt.
A rule that suspends it lets the pair take more than their part.

**The third** was not tried. The debt moves with the fund's positions, and a share that has been returned cannot be taken back when it rises again.
