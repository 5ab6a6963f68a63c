# A folder that turned up after the release raised no alarm

**Found by** reading the code.

**How it showed.** What a late replica could not carry over, such as a deposit, was only a line in its log.

**Cause.** `not_carried_over` lasted only while withdrawals were held, so that what the operator had accepted would not come back at each start.

**Fix.** A start that reads a new source raises it too, unless a release follows.

**Test.** `a_folder_that_turns_up_after_the_release_raises_an_alarm_for_what_is_left`.
