# Hummingbot misses fills after a market order that fills nothing

**Found by** an independent test of the clients.

**How it shows.** Hummingbot sent market orders into a thin book for 45 s. In two runs, 2 and 6 orders had no fill event afterwards. Its position was right.

**Cause,** only partly traced. Its socket's listener raises and sleeps for 5 s, at the status `iocCancelRejected`, which its table lacks, and at a timeout while it waits for a failed order's `oid`. Hyperliquid has that status too.

**Still open.** No fix was tried. Calling such an order `canceled` would depart from Hyperliquid for every other client, and would not cure the timeout.

**Test.** `test_known_unfilled_ioc_has_a_status_that_hummingbot_lacks` shows the status, and not the lost fill.
