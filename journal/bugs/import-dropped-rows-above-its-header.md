# An import dropped the rows above its header

**Found by** an independent test of the back office.

**How it showed.** A sheet was sorted together with its header. Four of six customers were left out, and the command exited 0.

**Cause.** Whatever stood above the header passed for a title.

**Fix.** A line above the header that fills every required column is a bad row, so nothing is changed.

**Test.** `an_amount_is_credited_as_the_file_means_it_or_not_at_all`.
