# With no folder to write to, a retried order traded twice

**Found by** an independent test of the command line.

**How it showed.** The key came through a descriptor, and the state folder was read-only. An order in doubt was run again, and bought twice.

**Cause.** Only money insisted on a note of its request.

**Fix.** There is a third folder for notes, under `/var/tmp`. If none can be written, nothing that must happen once is sent. Cancels and revocations need no note.

**Cost.** A host with no writable folder at all cannot place orders from the command line.

**Test.** The commands without folders in `crates/kestrel/tests/commands/doubts.rs`.
