# A lender's leaver won back its share of a real loss

**Found by.** An independent test of the lender.

**How it showed.** A pool lost 20,000, and two equal suppliers ended with 100,000 and 80,000. The first had left, and a friend's sound line then hid, was written
off and repaid. With no friend, a line that died and then repaid what the price had counted gave 96,000 and 84,000.

**Cause.** A leaver had a part in a default's repayment from the first atom. But it is due only what takes all recoveries together past the price that it was paid.

**Fix.** While leavers wait, write-offs stay open, and their repayments go to the pool's price like any other. When the doubt ends they become one default, which keeps
the pool and its leavers as they were. Each repayment solves the price again for that copy. This replaces the sharing of each write-off, and is less code.

**Test.** `a_leaver_has_a_part_in_repayments_only_beyond_what_it_was_paid`.

**Cost.** Repaying such a default visits its leavers, and the pool keeps up to 7 kB for each.

**Since then.** [Stakes](one-borrower-stops-all-lending.md) have replaced the shares that came back, and the tests of that mechanism.
