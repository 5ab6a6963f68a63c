# Free orders used up everybody's steps

**Found by** an independent test of shared budgets.

**How it showed.** Two customers sent 102 fill-or-kill orders that each met 1,000 of their own, and failed. Another's order in another market then filled 16 of 100 lots.

**Cause.** A block's 100,000 steps went to whoever came first. Self-trades and failed orders cost nothing.

**Fix.** Under rules 6 a second 100,000 is kept for customers who have used fewer than 1,000. That covers every way to waste steps. Using both up takes over 50 customers.

**Cost.** The worst block matches for twice as long.

**Test.** `an_order_has_all_its_steps_after_another_customers_have_used_the_blocks_share`.
