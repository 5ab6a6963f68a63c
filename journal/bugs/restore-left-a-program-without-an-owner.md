# A restore left a program without an owner

**Found by** reading. It was a listed issue. The other cases turned up in going through every operation that grants or removes a right.

**How it showed.** A program that was handed over after the backup, or among its last entries, had no owner for good. A lengthened delay of upgrades was short again, and so was the venue's minimum.
An agent whose end had been brought forward got its old end back. An account that was opened and frozen after the backup was active, if only a folder or a latecomer knew.

**Cause.** A restore only took rights away, and a hand-over both takes one and gives one. Rights that are amounts, such as a delay or an end, were not among those that it compared.

**Fix.** A program goes to its last heir. All its hand-overs count as changes of one right, so older news never undoes newer. If the history lacks the heir, an account without a key stands in, which the operator can give back.
The longer delay and the earlier end hold. The records had no word of an agent's end, so it gets a memo.
The first version left the program with a former owner that had since been frozen, which the reference model showed.

**Test.** `after_a_restore_a_program_has_its_last_heir_its_pause_and_its_longer_delay`, `a_later_folder_tells_of_an_heir_its_freeze_and_longer_delays`, `a_hand_over_among_a_backups_last_entries_stands`
and `an_agent_whose_end_was_brought_forward_does_not_outlast_that_after_a_restore`.
