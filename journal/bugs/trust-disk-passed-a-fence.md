# `--trust-disk` passed a fence

**Found by** reading, and then shown on processes.

**How it showed.** An old replica that a restore on other hosts had left out stopped, as it should. With `--trust-disk` it ran, and a majority of such would have begun a second venue.

**Cause.** A replica asked its stores only once it knew its history. That flag begins a new one, against which no store has anything.

**Fix.** A trusted replica first asks them about the history that its folder is of. An empty folder is of none, so a new host of a restored venue is not barred.
An independent test of that fix found that a replica which was already waiting for its peers passed a fence that was written meanwhile. So it asks again when that wait ends. One that waits for such a replica goes on waiting, without a vote.

**Tests.** `old_replicas_that_a_restore_has_left_behind_learn_of_it_from_the_backup` and `a_fence_stops_a_replica_that_was_already_waiting_with_trust_disk`.

**Cost.** A store that hangs delays such a start by 5 s each time, and then says nothing.
