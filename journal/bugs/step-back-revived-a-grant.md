# A step back of the time revived an expired grant

**Found by** an independent test of programs, on processes.

**How it showed.** A grant of 5 s had expired. After the time was stepped back by ten minutes, a program took 100 under it. Agents and proposals lasted longer too, and a step across midnight emptied the operators' daily totals.

**Cause.** The step moved only the deadlines that existed when it was written.

**Fix.** `deadlines.rs` takes one `StepBack` to every deadline outside the exchange. The new ones move from rules 6.

**Tests.** `a_step_back_leaves_each_deadline_the_time_that_it_had_and_no_daily_cap_more_room`.
