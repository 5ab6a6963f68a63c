# The venue's time stepped back by itself

**How it showed.** When most clocks jumped and returned, pollers missed or repeated fills, dead-man switches fired, and a wallet could not even cancel.

**Cause.** The time followed the voters' median wherever that went. A vote cannot find an error that the voters share.

**Fix.** A replica leaves its wall clock's jumps out of the time that it shows, and only `kestrel cluster set-time` steps the venue.
[The entry on time](../venue-time.md#no-step-by-itself) has the options. No rule or format changed.

**A fault of that fix.** While the venue was ahead, an outage that ended with a new leader did not count: after 13 s, its time had gained 0.9 s, and a switch of 6 s had not fired.
The clocks are of no use there, so each replica now notes by its monotonic clock when it saw each committed time. Counting from the last entry that it got would not do, since a paused
follower gets its last entries after the pause. A replica that has restarted still cannot know. The test is `an_outage_counts_while_the_venue_is_ahead_of_its_clocks`.

**Test.** `a_jump_of_every_clock_moves_no_block_either_way_and_is_named`, `a_venue_that_restarts_on_clocks_that_are_behind_runs_on_and_names_the_cure`,
`a_time_that_is_far_ahead_runs_slow_and_never_goes_back_by_itself`.

**What is left.** A venue that begins on clocks that are ahead stays ahead for four times the error, unless the operator steps it back. Stepping by itself was the fault above, and nothing else was tried since. The operator's own step still has [those costs](pollers-lose-fills-after-a-step-back.md).
