# A supplier who had left bore a loan that was made afterwards

**Found by.** An independent test of the lender.

**How it showed.** A supplier left with 90,000 while a credit line was short, and had 10,000 to come. Another borrower then
drew 40,000 and ran off. The short line was repaid in full, and the leaver got nothing.

**Cause.** A leaver gets shares back as the pool's price rises, and every write-off lowers that price, whichever loan it is of.

**Fix.** Drawing on a loan proves it sound, so any later loss on it is new. The loan notes when that was, and a leaver when it
left. A write-off of a newer loan lowers the prices between which the leaver gets shares by as much as it lowers the pool's.
Refusing loans while leavers wait lost, since one short borrower would then stop all others. Telling old losses from new by
the total doubt lost, since a borrower can make doubt at will. A loan and a withdrawal of one second count as the loan first.

**Test.** `nor_one_that_is_made_during_it` and `nor_a_secured_one`, in `lending/leavers.rs`.

**Cost.** Eight bytes for each loan and each leaver. Write-offs that different leavers bear are shared apart, so with a full
list a call that closes many such lines can run out of gas. `Enforce` closes them one at a time.
