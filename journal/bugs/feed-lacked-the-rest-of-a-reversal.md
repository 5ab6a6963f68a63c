# The custody feed lacked the rest of a short reversal

**How it showed.** The feed told only what a reversal had recovered at once. What the closes collected later needed a second reversal, and after a restore it appeared nowhere.

**Cause.** The feed followed the venue's collection, although custody's event is the reversal itself.

**Fix.** Under rules 7 a reversal is one line for the whole deposit, and the rest is a debt. A line for each collection lost again: a restore would repeat it, and funding would write one at every payment.
The debt keeps a row of its own, so that statements call its collection a reversal and no withdrawal.

Reading that code showed a second fault. The customer's other accounts were bound only at the close, so a master could cancel its orders and withdraw in the block in which its sub-account came to owe. They are now bound at once.

**Test.** `the_feeds_of_all_timelines_show_a_short_reversal_whole_and_once`, `a_master_cannot_withdraw_in_the_block_in_which_its_sub_account_comes_to_owe`.
