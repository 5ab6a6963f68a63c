# A step back in time lengthened a queued call's life

**Found by.** A reading of the expiry of calls, and then shown in the state machine's tests.

**How it showed.** The venue was an hour ahead, and a call was given 2.5 s. The time stepped back, and the call ran 8 s later.

**Cause.** Clients take an expiry from the venue's time. A step moved dead-man switches and leases, but not these.

**Fix.** Under rules 4 they move back by the step too. Expiring them all lost, since a step of 3 s would end a call that had a day.

**Test.** `a_queued_call_keeps_the_time_that_it_had_left_when_the_time_steps_back`.

**Cost.** None. The time of an outage that ends with a step back is not known, and is not counted.
