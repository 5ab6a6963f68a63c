# A removed replica hid that a cursor was too old

**Found by** reading the code.

**How it showed.** If only one archive still had a cursor's items, the client got `Unavailable` and kept trying, where `TooOld` would have ended that.

**Cause.** The gateway waited for an absent replica that might be the second archive, even one that had been removed but was still in the cluster file.

**Fix.** Replicas that two others report as removed do not count.

**Test.** `a_removed_replica_is_no_archive_that_could_have_a_cursor`.
