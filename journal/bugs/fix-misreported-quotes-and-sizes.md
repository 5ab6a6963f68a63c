# FIX misreported a quote and a stop

**Found by** a test of 0.7.0 from outside.

**How it showed.** A mass quote got status 5 while its quote stood and traded. A stop for the whole position was reported as 68,719,476,735 lots.

**Cause.** A quote whose change was rejected was not counted as standing. The mark for a whole position was written as a size.

**Fix.** Such a quote counts. Such a stop has the size 0 until it fires, as over HTTP.

**Test.** `a_mass_quote_is_rejected_if_rejections_leave_none_of_its_quotes` and `a_stop_for_the_whole_position_has_no_size_until_it_trades`.
