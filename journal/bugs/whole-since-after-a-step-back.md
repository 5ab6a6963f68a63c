# A page passed for whole over lost blocks, after the time had stepped back

**Found by.** Reading the reader of the records.

**How it showed.** Blocks were lost on every replica while the clocks were a day fast. A page for that day lacked their records, and did not say so.

**Cause.** A page was whole from the time of the first block after the gap, which after a step back is earlier than the gap's own.

**Fix.** It is whole only after the latest time of the files on both sides of the gap. The times of the lost blocks themselves are lost with them, so a jump and
its step back that both lie within the gap still cannot be seen. Calling no page after a gap whole was built, and ended this. But after one lost block every later page then said for good
that it lacked records, so no reader could tell a whole page from a short one. That was undone. Keeping the times of the operator's steps in the state would be exact. It needs new rules, and was not built.

**Test.** `no_page_is_whole_from_a_time_that_was_first_reached_before_lost_blocks`. Beside it,
`known_page_passes_for_whole_if_a_jump_and_its_step_back_are_both_lost` shows what is left.

**Cost.** Up to two more footers for a page of a store with a gap.
