# A restore dropped transfers, and their money left twice

**Found by** reading. The first two cases were listed issues, and the third turned up in going through every kind of movement.

**How it showed.**

1. A wins money by trading and sends all that it has to B, who withdraws it. The restore abandons the trades, so the transfer never fits, and the release drops it. A withdraws its whole balance again. Transfers that went round in a circle waited for each other, with the same end.
2. A replica that joined late offered only the withdrawals that it knew of. Its transfers, requests, voids and reversals were lost.
3. A reversal had recovered its money from a later deposit. Made again before that deposit, it recovered nothing and used up its reference. The account then kept the deposit.

**Cause.** Whether a movement counted depended on what its account could afford at one moment. That made the order matter, and a latecomer cannot put its news in order.

**Fix.** [Every known movement stands, and its payer owes what it cannot pay](../restoring.md#transfers-as-debts).

**Test.** `after_any_restore_nobody_withdraws_more_than_its_movements_have_left_it` checks 300 random histories against plain sums, and the tests beside it have one case each.
On processes, the two tests of latecomers in `backups/money.rs` each have a transfer.
