# With no folder to write to, a retried order traded twice

**Found by** an independent test of the command line.

**How it showed.** The key came through a descriptor, and the state folder was read-only. An order in doubt was run again, and bought twice.

**Cause.** Only money insisted on a note of its request.

**Fix.** Without a note, nothing that must happen once is sent. Cancels and revocations need none. We first added a third folder, among the temporary files. An independent test of that fix paid a withdrawal twice, since each run had its own `TMPDIR`.

**Cost.** Such a host must set `XDG_STATE_HOME` before it can place orders from the command line.

**Test.** `money_moves_only_if_a_note_or_a_reference_guards_it`.
