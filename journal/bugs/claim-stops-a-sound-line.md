# A leaver's claim left a sound credit line nothing to borrow

The lender is unchanged. The manual and a test asked for what no pool can give.

**Found by.** A review of the lender's tests, which ran `no_supplier_or_borrower_moves_money_between_suppliers_or_stops_a_sound_line` with 60 seeds in place of 20.

**How it showed.** At step 13 of seed 41 a `Claim` took the pool's last cash. A sound line's `Borrow` of 1 then aborted with "too much of the pool is lent out". The manual said that no supplier can stop a sound line.

**Cause.** Three of the four suppliers had left, and the last claim was for more than the idle cash. It was paid as far as that went. No value moved between suppliers.

**Tried.** A stake that the cash cannot buy whole was sold only for the amount that its holder names. All 60 seeds passed, but `a_stake_is_paid_out_as_far_as_the_idle_cash_goes_or_sold_while_in_doubt` failed,
and nothing was gained: a leaver who names the idle cash still empties the pool, as any `Withdraw` can. A pool that always has something to lend must refuse its suppliers their own idle money.

**Outcome.** The manual now says "while the pool has the cash". The test runs 60 seeds and asks for the loan at every step, as before. It allows an empty pool in seed 41 alone, only after a leaver was paid, and there
asks that the next atom which is repaid can be borrowed.

**The crowd whose lines all die in one call.** That earlier test is back. Both of its failures were traced to [the new rule](one-borrower-stops-all-lending.md):

- The stayer had 993,669, not over 994,000, because the lines were sound when the crowd left. So it bears all 6,400 of their later loss. With lines that are short by then, the earlier figures hold. Both cases are tested.
- Shares of 10 atoms fetched nothing, because the cash and each stake are rounded down apart. The test now withdraws 20.
