# A step back in time skipped a funding

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** The clocks jumped an hour and were put right. A long of 100,000 that was opened afterwards, and held
through the next funding time, paid nothing.

**Cause.** The jump had paid a funding early, so the next was skipped for everybody.

**Fix.** The step back takes the early funding back, with its samples, and none is skipped. A position that is held
throughout pays once, and so does a new one. Charging the next funding only for the rest of its interval lost, since old
positions then pay more than once. Scaling every funding by its samples lost, since it changes what an outage costs. A
position that was opened while the time was ahead gets the refund too, and so pays nothing for that interval, as before.

**Test.** `a_position_that_is_opened_after_a_step_back_pays_the_next_funding`,
`two_steps_back_take_one_funding_back_once`, `funding_that_was_paid_on_the_way_ahead_is_not_paid_again`.

**Cost.** A market's record has three more numbers.
