# A paused lender locked a fund's holders in

**Found by** a test of 0.7.0 from outside.

**How it showed.** A fund owed one atom to a lender that the operator had paused. A holder of 20,000 could not take out 100.

**Cause.** The library priced no share unless every lender answered.

**Fix.** A fund notes each debt with its time and the lender's highest rate, and renews that note in its first call after an hour. While the lender is paused, the debt counts with all the interest that it could have earned, so those who stay lose nothing. As with a doubted mark, that holds up to a thousandth of the fund. Deposits stay refused, since they would buy too cheaply.

Letting a paused lender answer was the other way. It would run code that the operator has stopped, perhaps because its answers are wrong. A deployed fund keeps its code, so an upgrade's delay still waits for a paused lender.

**Cost.** A lender must now answer `Terms` too. A fund with a loan makes one more read for each lender in each call.

**Tests.** `while_a_lender_is_paused_holders_leave_on_the_worst_case_and_nobody_enters`, `no_share_is_priced_once_a_paused_lenders_interest_may_be_a_thousandth_of_the_fund`.
