# A stuck writer of lines kept a mark fresh for good

**Found by** a review of the manual's caveats.

**How it showed.** One line, repeated on the feeder's standard input, kept its mark fresh for far longer than `--quiet-max`.

**Cause.** Lines were exempt from both checks of a source without times.

**Fix.** `--quiet-max` holds for every source. Lines stay exempt from the other check, that another price has changed. A writer that confirms a real crash sends the same two lines as one that is stuck on a wild price, so nothing but a time tells them apart, and that part stays open.

**Cost.** A writer that holds one price for over a minute must give times.

**Test.** `a_line_without_a_time_is_believed_only_as_long_as_a_price_may_stand_still`.
