# freqtrade never learnt that it had been liquidated

**Found by** an independent test of the real clients.

**How it showed.** Its trade stayed open, and it sent a rejected exit every few seconds.

**Cause.** It recovers a vanished position only from `historicalOrders`, and a liquidation's fill had an `oid` that no list had.

**Fix.** Each fill that no order made, among the account's last 2,000, is told as a filled immediate order there and in `orderStatus`.

**Cost.** `historicalOrders`, and `orderStatus` for an unknown id, read one more page of the archive.

**Test.** `test_a_liquidation_has_its_mark_and_an_order_id`.
