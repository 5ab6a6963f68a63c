# A transfer that was made good counted twice

**Found by** an independent test of restores, on processes.

**How it showed.** A lost account's transfer of 72 was deposited to its receiver, as `restore` advised. A further restore lost the receiver too, and said to open it again with 144.

**Cause.** The repeat was left out only for a receiver that exists.

**Fix.** A lost receiver's sum counts the transfer, and not that deposit.

**Test.** `a_transfer_that_was_made_good_counts_once_if_its_receiver_is_lost_too`.
