# A dead client's quotes outlived its lease

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** A maker's ladder was held behind its hedge when the majority was lost, and the maker ended. After the
restart the ladder rested for good. Separately, a step back of an hour left a lease an hour to run.

**Cause.** A close ends leases before it runs held requests, and an ended lease left no trace. Leases are the machine's,
and a step back moved only the exchange's times.

**Fix.** A lease that has run out is remembered, and a request of its session that could quote makes it due again. That
covers requests that are delayed on the way, which a second pull after the held ones would not. Leases move with a step
back.

A `Disconnect` also passed the held quotes of the account's other sessions. So a lease's quotes are pulled again after the
held requests, if its account had any.

**Test.** `so_do_the_held_quotes_of_another_session`, `quotes_that_run_after_their_lease_has_run_out_go_too`,
`a_lease_keeps_the_time_that_it_had_left_when_the_time_steps_back`.

**Cost.** A lookup in a set for each request, and up to 64 rows an account.
