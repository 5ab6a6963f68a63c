# A short dip wrote off a whole credit line

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** A borrower's equity was 1% under its debt of 400,000 for seconds. A supply of 1,000,000 was then worth 600,001 for good.

**Cause.** A line was either worth its debt or dead, and died at its first shortfall.

**Fix.** A short line counts as what its borrower surely has. It dies only when overdue, hidden, or when equity and positions together are under half the debt.
A grace period lost: the pool looks only when it is called, so it cannot tell two dips from one long one, and the write-off would come at a moment that a supplier can foresee.

**Test.** `a_dip_counts_a_line_at_its_borrowers_equity_and_writes_nothing_off`, `a_leaver_shares_in_what_is_repaid_of_a_line_that_died_after_it_left`.

**Cost.** `Supply` is refused while a line is short, at most until it falls due. Its pledge is not sold meanwhile, unless the debt passes the pledge's limit and the credit together.
