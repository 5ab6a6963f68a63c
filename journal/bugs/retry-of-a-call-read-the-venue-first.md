# The retry of a call read the venue before it looked for its doubt

**Found by** an independent test of the command line.

**How it showed.** A `program call` with JSON lost its answer, and an upgrade then added an optional field to the schema. The same line made a second call. And the retry of a `vault deposit` that had run said that the vault was paused, as if nothing had moved.

**Cause.** A note was named by the encoded call, which can be made only after reading the schema or asking the vault.

**Fix.** Such a note also holds a name made of what the line says, which is looked for first. At first that replaced the file's name. An independent test showed that a retry then paid twice if it was spelled otherwise, or run by 0.5.0.

**Tests.** `a_retry_finds_its_doubt_or_fails_whatever_it_can_no_longer_read` and `a_call_in_doubt_runs_once_although_an_upgrade_changes_its_schema`.
