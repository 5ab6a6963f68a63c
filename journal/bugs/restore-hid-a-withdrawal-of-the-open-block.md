# A restore booked a withdrawal of its last entries, and told nobody

**Found by** an independent test of restores, on processes.

**How it showed.** A backup ended with an account's held order and then its withdrawal. The account was debited, but neither the feed nor the list had it.

**Cause.** The list came from the output of the replay. An answer that waits behind a held order is put out only at the close.

**Fix.** The restore also reads what the machine has yet to put out, after the held orders have run.

**Test.** `a_restore_lists_a_last_withdrawal_whose_answer_waits_behind_a_held_order`.
