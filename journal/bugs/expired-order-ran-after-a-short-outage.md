# An order that expired during a short outage traded after it

**Found by.** An independent test of the core, which paused three replicas for 0.8 s.

**How it showed.** An order was sent 50 ms into the pause, and expired 100 ms later. The leader logged it on waking, and it traded 650 ms after its expiry.

**Cause.** Requests run at the time of the last close. An overdue close went before them only once that time was a second old.

**Fix.** It goes first from 150 ms on, which is a block and a half. What made way for it is logged at once behind it. Without that, a leader whose every turn took 150 ms would have logged only closes.

**Test.** `after_a_short_pause_the_time_moves_before_a_request_runs`.

**Cost.** When a close is over 50 ms late, the requests that wait go into the next block.
