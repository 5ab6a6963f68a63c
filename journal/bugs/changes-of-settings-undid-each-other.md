# Two confirmed changes of settings, and one was undone

**Found by** an independent test of the native clients.

**How it showed.** `admin guards --band 0.3` and `admin guards --jump 0.2` ran side by side, 20 ms from the gateway. Both exited 0, and one setting was
back at its old value. So did two of `admin terms`, or of `admin limits`.

**Cause.** Each command read all the settings, changed one, and sent them all back. `limits --account` also copied the venue's limits into the account's own.

**Fix.** `Admin::Amend` names only what changes, and is filled in when it runs. It is told as the whole action, so records and older clients see nothing new.
Comparing the values that were read lost: one command would fail, or need a loop.

Earlier rules have no such action. Under rules 3 the command reads the venue's stream from before its read up to its answer, and puts back what it has undone.
That mends two commands at once. Three at once, or one that is killed in between, can still lose a change until rules 4 are activated.

**Tests.** `a_change_of_settings_that_is_held_up_undoes_no_other`, and the model's random histories.

**Cost.** A new action in rules 4.
