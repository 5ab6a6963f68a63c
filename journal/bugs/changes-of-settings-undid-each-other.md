# Two confirmed changes of settings, and one was undone

**Found by** an independent test of the native clients.

**How it showed.** `admin guards --band 0.3` and `admin guards --jump 0.2` ran side by side, 20 ms from the gateway. Both exited 0, and one setting was
back at its old value. So did two of `admin terms`, or of `admin limits`.

**Cause.** Each command read all the settings, changed one, and sent them all back. `limits --account` also copied the venue's limits into the account's own.

**Fix.** `Admin::Amend` names only what changes, and is filled in when it runs. It is told as the whole action, so records and older clients see nothing new.
Comparing the values that were read lost: one command would fail, or need a loop.

Earlier rules have no such action, so commands take turns. Each claims one with a cancel that the venue rejects, waits until the earlier claims in the venue's stream
have ended, and then reads and sets. Its request expires with its turn, after 10 s, so one that is left in doubt cannot run in another's.
- The first fix put back what a command had undone. That lost a change if the command was killed in between, and an independent test saw the repair undo a later change.
- A shared session would compare and swap, but only for one key. A reference would for all operators, but must move money.
- The leader cannot fill the action in, since its state is behind its log.

**Tests.** `a_change_of_settings_that_is_held_up_undoes_no_other`, `under_rules_3_a_change_of_settings_that_is_left_in_doubt_undoes_no_later_one`, and the model's random histories.

**Cost.** A new action in rules 4. Before them, two more requests for each change, and a wait of up to 10 s behind a command that was killed. The commands of earlier releases take no turns.
