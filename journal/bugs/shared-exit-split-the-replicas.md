# An exit of two brackets split the replicas

**Found by** an independent test of restarts and dry runs on real processes.

**How it showed.** A `Supersede` gave a stop an id that another bracket still named. A replica then diverged if it restarted, served a dry run, or took back a refused order.

**Cause.** One bracket put the stop to sleep, and a review of the other woke it. Replicas differ in which stakes they review again, which is harmless only if a second
review changes nothing.

**Fix.** A review never wakes an exit that would be put to sleep. That changes the hashes of rules 5, but only for logs with such an exit, which had no single result.
Rules 6 also reject the supersede.

**Test.** `neither_a_restart_nor_an_undone_call_wakes_an_exit_that_rules_5_let_two_brackets_share`, `a_supersede_takes_no_id_that_another_bracket_names`.
