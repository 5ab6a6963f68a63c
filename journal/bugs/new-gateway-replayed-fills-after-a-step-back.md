# After a step back, `userEvents` gave old fills as news

**Found by** an independent check of clients' records under faults.

**How it showed.** A bot reconnected to a gateway that had no block yet. It got every fill of the hour in which the clocks had been fast.

**Cause.** News began after the gateway's last block, or else at a time, and the old fills had later times than the present.

**Fix.** News also begins no more blocks back than can have closed since the client asked.

**Test.** `a_gateway_without_a_recent_block_takes_no_old_one_for_news`, of the rule alone.

**Cost.** None.
