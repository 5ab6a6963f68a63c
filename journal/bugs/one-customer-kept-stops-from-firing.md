# One customer kept every stop from firing

**Found by** an independent test of shared budgets. The manual had admitted the bound on due triggers.

**How it showed.** A customer had 600 fill-or-kill stops that each met 4,999 orders in vain. No other stop in that market fired, and a long was liquidated. With 20,000
stops, a customer could also make a passing mark miss everybody else's.

**Cause.** Accounts took turns only within a close. Each close began again with that customer, whose one stop used all its work.

**Fix.** Under rules 6 work is counted by customer, across markets and across the closes of a backlog. One who has used 1,000 units waits behind all who have not. A
second budget for due triggers is kept for those who have had few. Remembering each market's place was rejected: 51 accounts in 200 markets would have had 10,000 turns.

**Left open.** Each further customer who does this costs the others one close. Passing over orders is itself bounded, at 100,000 a block. Unfinished triggers still go in turn by order.

**Cost.** One row for each customer during a backlog. A mark that reaches over 20,000 stops takes longer, for up to 220,000.

**Test.** `stops_that_use_a_whole_close_in_vain_wait_behind_other_customers`, `a_passing_mark_reaches_a_stop_after_another_customers_have_used_the_blocks_share`.
