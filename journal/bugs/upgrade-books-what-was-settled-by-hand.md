# An upgrade books what was settled by hand

Open. `known_a_withdrawal_that_0_5_missed_is_taken_although_it_was_settled_by_hand` shows it.

**Found by** an independent test of upgrades, on processes, before release.

**How it shows.** After a restore, a late replica of 0.5.0 dropped a withdrawal of 100, whose reference the new timeline had used for another sum. The operator found it in custody's books, and took the 100 back by a reversal. When that replica restarted on this build, the venue took the 100 again.

**Cause.** A replica offers all its notes at every start, and this build tells two sums under one reference apart. Nothing in the state says what the operator's reversal was for.

**Why it is open.** The booking is right wherever nobody settled by hand, and 0.5.0 dropped such a withdrawal without a word. Only listing it would leave those paid twice, and the operator has no command to book one.
A fix needs such a command, or one that marks a movement as settled. Neither was built. The changelog says what to look for after the upgrade.
