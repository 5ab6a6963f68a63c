# The retry of a call read the venue before it looked for its doubt

**Found by** an independent test of the command line.

**How it showed.** A `program call` with JSON lost its answer, and an upgrade then added an optional field to the schema. The same line made a second call. And the retry of a `vault deposit` that had run said that the vault was paused, as if nothing had moved.

**Cause.** A note was named by the encoded call, which can be made only after reading the schema or asking the vault.

**Fix.** Such a note is named by what the line says, and is looked for first. A note under the encoded call, as 0.5.0 leaves it, is still found.

**Tests.** `a_retry_finds_its_doubt_or_fails_whatever_it_can_no_longer_read` and `a_call_in_doubt_runs_once_although_an_upgrade_changes_its_schema`.
