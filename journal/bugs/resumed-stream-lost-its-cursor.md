# A resumed market stream began at the stream's end

**Found by** an independent test of streams across gateways.

**How it showed.** Some time after a pause of the venue, `kestrel trades --follow` moved to another gateway, and missed the trades since its cursor.

**Cause.** While a subscription waited for the check of its client's last block, only the queued read knew its cursor. The subscription widened the gateway's share of the feed, which restarts its
followers. One that was still starting was taken to mean "from now on".

**Fix.** The follower itself keeps the cursor, and a first start and a restart are one function.

**Cost.** None.

**Test.** `a_stream_that_waits_for_the_check_keeps_its_cursor_when_the_share_widens`.
