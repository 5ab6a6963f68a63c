# A stuck writer of lines kept a mark fresh for good

**Found by** a review of the manual's caveats.

**How it showed.** One line, repeated on the feeder's standard input, kept its mark fresh for far longer than `--quiet-max`.

**Cause.** Lines were exempt from both checks of a source without times.

**Fix.** `--quiet-max` holds for every source. That left a stuck writer able to confirm its own jump, since one that confirms a real crash sends the same two lines.
So neither is believed. Before it sends a repeated line, the feeder reads the marks, and drops the line if it would confirm a jump. A restarted feeder does the same.

Asking for another price to have changed, as for other sources, lost: a writer of one quiet market would leave its mark stale.

**Cost.** A writer must give times to hold one price for over a minute, or to confirm a jump with the same price. A block with a repeated line takes one more read.

**Tests.** `a_line_without_a_time_is_believed_only_as_long_as_a_price_may_stand_still`, `a_repeated_line_holds_a_mark_but_confirms_no_jump` and `a_restarted_feeder_does_not_confirm_its_own_wild_quote`.
