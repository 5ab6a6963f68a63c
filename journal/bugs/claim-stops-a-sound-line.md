# A leaver's claim can leave a sound credit line nothing to borrow

Open. No fix has been tried, and it has not been shown on processes.

**Found by.** A review of the lender's tests, which ran `no_supplier_or_borrower_moves_money_between_suppliers_or_stops_a_sound_line` with 60 seeds. The suite runs 20.

**How it shows.** At step 13 of seed 41 a `Claim` empties the pool's cash. A sound line's `Borrow` of 1 then aborts with "too much of the pool is lent out". The manual says that no supplier can stop a sound line.

**Also seen.** The earlier test of a crowd of leavers whose lines all die in one call does not pass under the new rule, and is not in the suite. A tiny `WithdrawAtLeast` aborts with "the shares are worth
too little", and the supplier who stays has 993,669 where that test asked for 994,000 to 995,000. Whether the rule explains both is not traced.
