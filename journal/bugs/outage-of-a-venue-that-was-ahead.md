# An outage did not count while the venue was ahead, if the leader restarted

**Found by** reading.

**How it showed.** The venue's time was 8 h ahead of the voters' clocks, and all replicas were down for 100 s. The time then went on from where it had stopped, so every expiry and dead-man switch was late by the outage.

**Cause.** Clocks that are behind the venue's time cannot show an outage, so a leader counted it by its monotonic clock. That begins anew with each process.

**Fix.** While the venue is over 2 s ahead, each replica stores both times once a second. After a start it adds 70% of what the voters' clocks have gained since.

A second time in each close would have needed no file, but it changes the log's format, and so would have left venues under rules 1 to 4 with the fault. Asking peers does not help when all have restarted.

**Limit,** since [narrowed](long-outage-passed-for-a-set-clock.md). Clocks that were 8 h slow, and were set during the restart, look like an outage of 8 h. Counting that would put the venue 5.6 h ahead. So clocks that have gained
over a minute and have reached the venue's time count as set. A real outage that is longer than both then counts only by what it exceeds the error.

**Tests.** `an_outage_counts_across_restarts_while_the_venue_is_ahead` and `slow_clocks_that_were_set_during_a_restart_are_no_outage`.
