# Short funding intervals paid untold, or far too much

**Found by.** An independent test of margin, funding and liquidation, on real processes.

**How it showed.** With an interval of a minute, equity fell by 8.33 at a published rate of 0, and without an event. With an interval of a second, each payment was a whole hour's, and a sound position was liquidated in 15 s.

**Cause.** The rate that was told and the amount that was paid were computed apart. The first was rounded down, and the second was scaled only from a minute on.

**Fix.** Under rules 6 every interval pays its part, and the payment is exactly the rate that is told. The rate is rounded to a millionth, and the rest is carried to the next, so a day still costs the same.

**Test.** `a_rate_under_a_millionth_is_carried_until_it_can_be_told` and `an_interval_of_seconds_pays_only_its_part_of_the_hourly_rate`.

**Cost.** One stored row for each market with a remainder. A second no longer stands for an hour on a test venue; programs' tests have `fund_hourly_every` for that.
