# Resent FIX orders ran at ten a second

**Found by** a test of 0.7.0 from outside.

**How it showed.** After a failover, 300 resent orders held the cancel behind them up for 30 s.

**Cause.** Each asked the archive for its own name, and a reply waits for a block's close. Nothing was read meanwhile. An archive that did not answer held the session up for good.

**Fix.** A session reads 256 KiB beyond a request that waits, and asks for all the names in that at once. The same 300 now take 0.4 s on a debug build. After three failures it refuses those orders, and goes on.

**Test.** `a_thousand_resent_orders_wait_for_one_query` and `an_archive_that_does_not_answer_refuses_a_resent_order_and_holds_up_no_cancel`.
