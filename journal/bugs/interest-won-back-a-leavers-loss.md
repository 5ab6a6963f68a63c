# Interest won a leaver its loss back

**Found by.** A lead from an independent test of the lender.

**How it showed.** Two credit lines were 3,900 short, and one of two equal suppliers left. After 29 days of interest on a third, sound loan, it had 1,000,012 of its 1,000,000, and the other bore the whole loss.

**Cause.** A leaver got shares back for any rise of the pool's price, and interest raises it too.

**Fix.** A leaver [keeps its part of the loans in doubt](one-borrower-stops-all-lending.md), and nothing else.

**Test.** `interest_on_other_loans_wins_no_leaver_its_loss_back`.

**Cost.** That fix's.
