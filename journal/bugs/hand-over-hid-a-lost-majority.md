# A hand-over hid a lost majority

**Found by** one run of `everything.toml` on a starved machine, which had two seconds without a majority and no refusal.

**Cause.** Once its chosen successor stood, the old leader went on telling gateways that it led, for twice the time that a majority had last taken to store an entry, up to 3 s.
It asked nobody meanwhile. If the majority was lost then, refusals began up to 3.7 s later, where the promise is about a second. A starved machine makes both hand-overs and slow commits likely.
Nothing was acknowledged wrongly. The simulator shows it in its third seed. That run's logs are gone, so we cannot prove that this is what happened there.

**Fix.** The claim lasts only while a majority has answered the old leader's clock readings within 300 ms. Those need no disk, so a hand-over among slow disks still refuses nothing.
Asking by a roll call would have waited for the very syncs in question. Letting gateways judge by the replicas that they hear would have missed a partition among the replicas.

**The test was wrong too.** On a starved machine a correct venue can refuse nothing in those two seconds. A leader counts at most 60 ms of each pause as its peers' silence, and a gateway 100 ms, so that a starved node blames nobody.
The two seconds also include the kills, and the load may be sent late. So that run no longer demands a refusal, though it still checks that nothing is acknowledged and that all requests add up.
Its fault of three followers now waits until three are unfaulted, since the faults of the leader before it can come late.

**Tests.** `gateways_refuse_within_about_a_second_wherever_between_two_leaders_the_majority_is_lost` holds the real gateway logic to 1.1 s on virtual time.
`nobody_claims_the_lead_for_long_wherever_in_a_handover_the_majority_is_lost` covers partitions. `with_three_replicas_down_orders_are_refused_and_never_run` waits for a refusal from real processes.
