# The release outran a replica that had just started

**Found by** an independent test of restores, and after a first fix by a test in CI, both before release.

**How it showed.** The operator started a late replica and released at once. A withdrawal that only this replica knew of was paid again. In CI, `release` once failed to list the deposit that such a replica knew of.

**Cause.** The command took a replica to have offered all if its status had no alarm and its pulse was past the next seal. But a gateway asks for a status only now and then, and puts the newest pulse into it. So a status from before the replica had any state passed as soon as the replica had caught up.

The first fix rested on a wrong guess, that a fetched checkpoint had skipped the seal, and it had no test that failed for certain. Reading again showed a second gap. A replica's lost rights reached its executor by way of the orderer, and word that it had read everything came directly. A seal between the two cleared the alarm.

**Fix.** The command looks for that seal among the slow blocks of the status itself, which a replica lists only after it has renewed its alarms. Rights and money reach the executor by one way, in order. The first fix is removed.

**Cost.** A release also waits for the next status of each replica.

**Test.** `a_new_pulse_does_not_vouch_for_the_alarms_of_an_old_status`. `a_release_needs_every_replica_to_have_offered_all_that_it_knows` meets the race by chance.
