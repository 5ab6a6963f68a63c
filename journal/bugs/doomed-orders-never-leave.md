# Doomed bids stayed in the book for good

**Found by.** An independent test of the unreleased rules 4.

**How it showed.** An account with 21,000 stops had its quotes pulled in every block. After 6 s the book showed
5,600,000 at the best bid, and none of it could fill.

**Cause.** Each new doom made the closes look through the stake's orders from the start, and their 20,000 looks all went
on the stops.

**Fix.** A pass runs to its end, and only then begins again.

**Test.** `new_dooms_do_not_keep_the_closes_from_reaching_the_old_ones`.

**Cost.** A byte in a doom's record.
