# A withdrawal's share of the debt was too high

**Found by** a test of [late deposits](../sharing-debt.md#late-deposits), and by reading the formula.

**How it showed.** A withdrawal left more behind than its part of the debt, in three ways. Nothing came back until the whole debt was covered.

| Way | Cause | Test |
|---|---|---|
| Late deposits met different rates | The rate comes from two totals, which only bound the exact one | `what_late_deposits_at_different_rates_add_to_a_share_comes_back` |
| An account had lost its late money | Its credit still counted | `a_credit_for_lost_money_raises_nobodys_share` |
| The operator covered part of the debt | Shares returned all together | `a_partial_cover_serves_all_alike_whenever_they_leave` |

**Fix.** Under rules 7 the closes [find the exact rate, and return the excess](../returning-shares.md).

**Cost.** Late money that a customer loses and then wins back bears the full rate, as other winnings do.
