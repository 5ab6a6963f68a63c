# A drill waited for the live venue's observer, and reported a break-in

**Found by** a test of 0.7.0 from outside.

**How it showed.** In a drill of a venue with an observer, `cluster wait` and the release of withdrawals waited for
that observer and failed. Every drill also printed that the operator's key "was revoked later".

**Cause.** A restore kept the backup's members, whether or not the cluster file listed them. Its report had one
wording for keys that somebody had revoked and for those that the cluster file replaces.

**Fix.** A restore ends with a change of members that leaves out each observer which no founder's cluster file lists,
and says so. That also serves a standby, and an observer that was removed after the backup. A replaced key has its own
line.

**Tests.** `a_restored_history_has_no_observer_that_its_cluster_file_lacks`,
`an_operators_key_that_the_cluster_file_replaces_is_not_said_to_have_been_revoked`.
