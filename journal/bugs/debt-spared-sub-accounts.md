# A reversed deposit stayed in a sub-account

**Found by** an independent test of restores.

**How it showed.** A wrong deposit lay in a sub-account, behind a resting order. It was reversed, and the venue restored. The master owed it, while the sub-account traded it to a friend.

**Cause.** A debt bound one account, and was collected only from that.

**Fix.** Under rules 6 a customer's other accounts pay what the debtor cannot, and are restricted as it is. See `collecting.rs`.

**Cost.** One row for each such account. A sub-account may pay for a master whose deposit has yet to be sent again.

**Test.** `a_masters_debt_binds_its_sub_account_which_pays_it`.
