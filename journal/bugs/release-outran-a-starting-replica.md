# The release outran a replica that had just started

**Found by** an independent test of restores, before release.

**How it showed.** The operator started a late replica and released at once. A withdrawal that only this replica knew of was paid again.

**Cause.** A replica raised `carrying_over` only at a seal. A fetched checkpoint took it past the block that the release waited for, before it had executed any.

**Fix.** It also looks whenever it takes up a state.

**Cost.** None.

**Test.** `a_release_needs_every_replica_to_have_offered_all_that_it_knows` now releases as soon as the replica answers. It meets the race only by chance.
