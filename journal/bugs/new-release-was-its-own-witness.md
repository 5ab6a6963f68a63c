# A new release was its own witness

**Found by** an independent test of a rolling upgrade from 0.4.0. The journal had admitted the second case.

**How it showed.** Three replicas of 0.4.0 rejected an order that two of 0.5.0 accepted. In 4 of 11 runs those two answered first, so the client was told `Placed`, and the
order was gone. Likewise, a replica on a bad build that had never executed a boundary before could bear that build out in another's trial.

**Cause.** Any two replicas counted as agreement, although those of one build share its faults.

**Fix.** While two replicas of an earlier release keep up, the newer ones [defer to them](../../docs/contributors/replication.md#two-releases). It is all on the newer
replicas' side, so it works with released peers and gateways. A replica also tells no unconfirmed hash to a peer that it has never heard from.

**A gateway that lost its links to the earlier replicas** then served nothing, although it reached a majority, since the others went by their own links. So they now vouch for a block too, once an earlier
replica's digest of its boundary has confirmed it. Such a gateway answers about a second late. Letting each gateway decide by whom it reaches would be quicker, but was not built: two gateways could then tell different
results, and the gateways are upgraded last, so those of the earlier release would still stall.

**What could not be fixed.** The two builds still disagree on that order, and the newer replicas show as `diverged` until they are restarted. 0.4.0
[decides it by a cache](plain-path-skipped-a-check.md), and 0.5.0 by the exact margin. No build can agree with both, and going by the cache would split restarted replicas.

**Left open.** The rule lapses if the last but one of the earlier replicas stops within the second in which the builds differ. Two builds with one link version count as one release.

**Cost.** During an upgrade, answers wait for the quickest replica of the earlier release, for up to a second.

**Test.** `a_new_release_is_not_its_own_witness_while_two_replicas_of_the_last_keep_up`, `a_replica_that_has_never_run_beside_another_bears_out_no_build_there`,
`withheld_vouches_are_given_once_they_are_confirmed_or_the_replica_counts_again`.
