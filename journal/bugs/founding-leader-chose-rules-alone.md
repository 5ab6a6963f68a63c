# A founding leader chose the rules alone

**Found by** a tester who founded a cluster with two releases.

**Cause.** The first leader activated its own newest rules right after the genesis, without the check that an operator's activation has. Voters of the earlier release then stopped.

**Fix.** The first block waits until every voter has told the leader its rules, and the oldest of those are activated. Founding needs all voters anyway, so this costs a round trip.
A voter that dies just then holds up an empty venue, and the leader's status names it. Going on after a timeout would have stopped that voter for good, or left a new venue under old rules by chance.

**Test.** `a_cluster_that_is_founded_with_two_releases_starts_under_the_rules_of_both`.
