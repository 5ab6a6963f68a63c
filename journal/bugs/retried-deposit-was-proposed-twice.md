# A retried deposit was proposed twice

**Found by** an independent test of keys and custody, on processes.

**How it showed.** A deposit that needed approval exited with an error. The same line made a second proposal, and both paid.

**Cause.** The answer ended the command's note, so the retry made up another reference.

**Fix.** A note with a made-up reference stays while its movement is only proposed. A retry gets the same proposal, or learns that it has run.

**Cost.** A second deposit of the same amount to the same account needs a `--reference` until the first has been settled in that way.

**Tests.** The script of safeguards in `crates/kestrel/tests/commands/operators.rs`.
