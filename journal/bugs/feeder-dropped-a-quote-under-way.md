# The feeder forgot a quote that was under way when it logged on again

**Found by** an independent test of the connectors.

**How it showed.** A quote came 5 s into an outage of 16 s. It never arrived, nothing was logged, and the feeder exited 0.

**Cause.** When its question about the markets timed out, the feeder dropped the task that waited for the quote's answer.

**Fix.** It takes no more quotes then, and waits for the outcome of those under way.

**Test.** `a_quote_that_is_under_way_when_the_feeder_logs_on_again_counts_for_its_exit`.

**Cost.** The new logon waits for that outcome, which comes at once if the venue is back.
