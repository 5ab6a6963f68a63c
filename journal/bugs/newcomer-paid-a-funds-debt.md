# A newcomer paid what a fund owed the venue

**Found by** an independent test of money and programs.

**How it showed.** A vault traded with a deposit that had reached it by mistake, so the reversal fell 10,000 short. A later deposit of 15,000 was worth 10,714 one block on.

**Cause.** Equity leaves out what an account owes, and a fund prices its shares from equity. The close then collected the debt from the new money.

**Fix.** Under rules 7 a call reverts if a fund that owes would gain money by it. That covers deployed funds too. Other programs are not barred, since a lender's borrowers must be able to repay.

**The value itself.** That bar left the shown value too high. Lenders valued pledges by it, and a credit line counted its borrower's debt to the venue as means.
Under rules 7 `Measure` and `Appraise` take the debt off. That had first been rejected, for fear that it would loosen the limit on losses which a fund sets from its value.
The guess was wrong: the limit is a part of the value, so a lower value tightens it. The bar stays, since a newcomer could not leave before the debt is paid.
The plain reads of an account keep the equity that margin is judged by, which liquidators need.

**Cost.** One check for each settled call, and one look-up for each measurement.

**Tests.** `nobody_pays_into_a_fund_until_it_has_paid_the_venue`, `the_value_that_a_fund_shows_is_net_of_its_debt_to_the_venue`, `a_line_is_not_covered_by_what_its_borrower_owes_the_venue`.
