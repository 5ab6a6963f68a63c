# A mark that was days old was still taken to be within 25%

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** Prices stopped for three days. A fully paid long of 100,000 withdrew 70,000, prices came back at 40%,
and the fund paid 30,000.

**Cause.** The doubt in a mark did not depend on its age.

**Fix.** It grows by the guard for each hour that the mark is stale, down to a price of zero. Upwards it stops at ten
times the mark: with no stop, one short lot in a halted market would freeze its maker's whole account.

**Test.** `doubt_grows_with_each_hour_of_a_marks_age_up_to_the_whole_position`.

**Cost.** After an hour without prices, holders can withdraw less, and a smaller position keeps a vault from being
priced.
