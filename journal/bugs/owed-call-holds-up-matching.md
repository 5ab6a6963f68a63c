# A call that planning had missed twice held up matching

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** The leader shared one core with two busy processes. Each call of 250,000,000 gas left a gap of 767 to
1,637 ms between fast blocks.

**Cause.** Planners run at a lower priority, so they never finished the call, and the third window ran all of it on the
matching thread while the planner competed for the core.

**Fix.** A call that two blocks have missed is planned on a thread of normal priority, and settling waits for that
instead of starting again. Orders then wait only for what a whole second did not cover. Carrying a plan across
boundaries lost, as a run has seen its boundary. Reverting the call after logged misses would end every such wait, but
lost: a slow leader would fail honest calls, and charge for them. So on a host where one call needs over a second, the
rest is still a gap.

No rule of the seal can close that. A call reads one boundary and settles at the next, a second later. If it takes longer, that
boundary waits, or the call slips and starts again for ever with the whole queue behind it, or it fails for the leader's slowness.
Only a call that kept its first boundary would escape all three, and that changes what programs read and what a checkpoint holds.
`long_call_holds_up_matching` in `tests/known` shows a wait of 1.0 s, with five replicas on one core.

Letting the call slip instead was built too, by owing no window. With that script's venue, three long calls and a light one behind them, the longest wait
fell from 0.75 s to 0.28 s. But none of the four settled in 30 s, where all had. One account could so stop every program for good, and it was undone. A lower limit
on gas only moves the fault to a slower host, and breaks programs that use today's.

**Test.** `an_owed_call_that_is_being_planned_in_haste_is_waited_for_and_not_run_again`. The priority itself shows only
on real processes.

**Cost.** One more thread.
