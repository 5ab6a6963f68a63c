# A program that a debtor had handed over ran on if a late replica told of it

**Found by** reading the fix for founders.

**How it showed.** An owner emptied its program, withdrew the money and handed the program over. The restore put the money back into the program. If only a late replica knew of the hand-over or of the withdrawal, the heir could take it again.

**Cause.** The founders decided on the pause once, from what they knew.

**Fix.** The state remembers from whom each such program was taken, and pauses it after any entry that carries something over and leaves that account owing. It does so once, so that the operator can resume the program.

**Cost.** One row for each such program, under rules 6.

**Test.** `a_debtors_program_is_paused_once_whoever_tells_of_the_debt_and_of_the_hand_over`.
