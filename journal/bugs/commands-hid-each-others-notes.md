# Commands that ran side by side hid each other's notes

**Found by** an independent test of the command line.

**How it showed.** A deposit in doubt was retried beside equal deposits with references of their own, and was credited twice. When several printed lines ran at once, a settled note stayed, and swallowed the next new deposit.

**Cause.** A command locked each note of an equal command before it asked whether it wanted that one. The note's own retry took the lock for a command that still ran.

**Fix.** A note is read first, and locked only if it is wanted.

**Test.** `a_note_is_free_for_its_retry_while_another_command_looks_at_it`.
