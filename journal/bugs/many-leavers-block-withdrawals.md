# Once 128 suppliers had left a lender, the next could not

**Found by.** An independent test of the lender.

**How it showed.** While a credit line was short, 128 suppliers withdrew one unit each. The next `Withdraw` was refused.

**Cause.** Each leaver waits for shares back on terms of its own, and every valuation visits them all.

**Fix.** Past 112, leavers join a group, which takes one place and counts as one supplier. All in it must have the same terms, so it is paid 90% of the
price at which it opened, and gets no shares back until the doubt ends. Each member then takes its part when it next calls, so no call visits them.
A group serves prices within about a tenth. So the 16 places for groups run out by a fall of four fifths, and not by any number of accounts.

Options that lost:
- Dropping the smallest claim takes money from a supplier that did not agree to it.
- Having the newcomer buy the smallest claim out helps only against crumbs.
- Leaving the shares in the pool against an advance gives them the whole recovery of a default that they bore in part.

**Test.** `those_who_find_no_place_are_paid_and_end_with_the_same_as_those_who_stay`, `a_group_shares_in_what_is_repaid_as_far_as_it_bore_the_default`,
`whatever_happens_to_lines_a_group_takes_nothing_from_those_who_stay`.
The test of the worst case for gas now fills the groups' places too.

**Cost.** A member gets 80 to 100% of the low price at once, and the rest when the doubt ends. Members share the interest that accrued between their withdrawals.
The lender is about 10 kB larger.

**Since then.** [Stakes](one-borrower-stops-all-lending.md) have replaced the shares that came back, and the tests of that mechanism.
