# A time that came twice made a poller's rows repeat

**Found by** reasoning about the rule for pages of history.

**How it showed.** Clocks that are set back by whole seconds put new blocks on the very milliseconds of earlier ones. A cursor
then names two rows, and the page resumes at the first, which loses nothing but repeats rows.

**Cause.** Blocks close on a grid of 100 ms, before and after the step.

**Fix.** A leader remembers an hour of the times that it gave, and keeps 2 ms clear of them. Giving each run of time its own remainder
modulo 4 would also survive a change of leader, but makes every block's time up to 3 ms wrong, always. Shifting the grid by half a block fails under jitter.

**Test.** `times_after_a_step_back_keep_clear_of_those_before_it`.

**Cost.** After a step back a block's time can be a few milliseconds late, and at most 30. A new leader does not know the earlier times,
but its grid meets the old one only by chance.
