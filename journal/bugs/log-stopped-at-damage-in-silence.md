# `kestrel log` stopped at damage in silence

**Found by** an independent test of the operator's tools.

**How it showed.** With one flipped bit it printed half of the log, and exited 0.

**Cause.** It never looked at what opening the log had found.

**Fix.** It prints what it can, and then fails, naming the last sound entry.

**Test.** `a_damaged_log_is_printed_up_to_the_damage_and_then_the_command_fails`.
