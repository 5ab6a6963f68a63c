# A supplier who had left bore a loan that was made afterwards

**Found by.** An independent test of the lender, twice.

**How it showed.** A supplier left with 90,000 while a credit line was short, and had 10,000 to come. Another borrower then
drew 40,000 and ran off. The short line was repaid in full, and the leaver got nothing.

**Cause.** A leaver gets shares back as the pool's price rises, and every loss lowers that price, whichever loan it is of.

**Fix.** Nothing is lent while a leaver waits. A first fix dated loans and leavers, and spared a leaver the write-off of a newer loan. But that loan
lowered the price while it was only in doubt too, so whoever withdrew then took the leaver's recovery.

**Test.** `and_none_is_made_while_it_waits`, in `lending/leavers.rs`.

**Cost.** Once anybody has withdrawn during a doubt, no loan is made until that ends, as no supply is taken.

**Since then.** [Stakes](one-borrower-stops-all-lending.md) have replaced the shares that came back, and the tests of that mechanism.
