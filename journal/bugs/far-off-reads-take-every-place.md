# Reads of far-off blocks took all of a gateway thread's places

**Found by.** A reading of the gateway.

**How it showed.** In a test, 200 guests asked for a block in the far future. Another's read got `Busy`.

**Cause.** Each held one of 1,024 places for 2 s, and every connection is allowed four.

**Fix.** A read that waits for more than two blocks gets no place in the second half. Refusing far-off blocks outright lost: one just within the limit waits as long.

**Test.** `reads_that_wait_for_far_off_blocks_leave_room_for_others`.

**Cost.** On a crowded thread, a read that is well ahead of the gateway gets `Busy` sooner.
