# Hummingbot misses fills after a market order that fills nothing

**Found by** an independent test of the clients.

**How it shows.** Hummingbot sent market orders into a thin book for 45 s. In two runs, 2 and 6 orders had no fill event afterwards. Its position was right.

**Cause,** by its source at `3351adad0a`. Its socket's listener drops the rest of a message, and sleeps for 5 s, whenever it raises. An unfilled order makes it raise in one of two ways:

| Comes first | What follows |
|---|---|
| The order's update | Its status, `iocCancelRejected`, is missing from the table `ORDER_STATE` |
| The error over HTTP | The order fails with no `oid`. For any later fill whose `oid` it does not know yet, `_process_trade_message` waits for the `oid` of every recent order, and times out at that one |

Neither is a difference from Hyperliquid. The nktkas client lists that status for `orderUpdates`, and Hummingbot's issue 7738 has the same timeout, from its spot connector on Hyperliquid itself.

**Still open.** No fix was built. Calling such an order `canceled` would depart from Hyperliquid for every other client, and would not cure the timeout. Only a fill that comes after its order's answer would, and a gateway cannot
order what a client reads on two connections.

**Test.** `test_known_unfilled_ioc_has_a_status_that_hummingbot_lacks` shows the status, and not the lost fill.
