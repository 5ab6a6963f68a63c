# One borrower stopped all lending

**Found by.** An independent test of the fixes to margin under doubt and to the lender.

**How it showed.** In a pool of 200,000, one credit line was 30 short, and a supplier withdrew 1. A sound borrower was then refused, and nobody could enforce the line.

**Cause.** A leaver was paid the pool's low price, and got shares back as that price rose. But one price mixes all loans. So it [bore later ones](leaver-bears-a-later-loan.md),
and the patch for that refused every loan while any leaver waited. It also [won losses back](leaver-won-back-a-real-loss.md), [twice](interest-won-back-a-leavers-loss.md),
and each leaver needed [a place in a list](many-leavers-block-withdrawals.md).

**Fix.** One rule replaces those patches: a leaver takes its part of each asset in doubt in kind, and cash for the rest. An asset is one credit line, or all secured loans. The pool keeps
the sum of the stakes in each, and a running total of what was paid on it. So no price is needed for what has none, and no call visits the leavers. The list, the groups, the open write-offs
and the solving for a price are gone. Only a loan that would be added to an asset with stakes must wait, and only while that asset is in doubt.

Options that lost, by reasoning:
- Letting loans through while the leavers' claims are dust. A friend with a larger supply stops them as before, at no cost.
- Paying the low value and keeping only the part above it. Leavers at different prices then own different slices, which needs a list again.
- Giving a stake back as shares. While any other loan is in doubt those are issued at a low price, which a friend can bring about.
- Fixing a stake as a debt of the pool once its doubt ends. `Abandon` would then put anybody ahead of all later losses.

**Test.** `lending_goes_on_while_a_line_is_short_and_its_leaver_bears_none_of_it`, and the two seeded tests of `lending/stakes.rs`, in which borrowers hide, die and repay in any order.

**Cost.** A leaver gets less cash at once: none for its part of an asset in doubt, unless it sells with `WithdrawAtLeast`. It must `Claim` the rest, which does not join the pool again by itself.
A short secured loan still stops other secured loans once somebody has left, until anyone enforces it. A repayment reads one more value.
