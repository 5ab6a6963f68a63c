# The release took a moment's stall for silence

**Found by** a test of restores that failed on a busy host, before release.

**How it showed.** `release` stopped waiting for a late replica that was still searching its records. With `--accept-unknown` it would have released withdrawals.

**Cause.** A gateway leaves a replica out of its status after 300 ms without a pulse. The command counted its 5 s of patience from its own start, so after those, one such moment was enough.

**Fix.** It remembers each replica's last status. At first one that had work left counted as silent after 30 s without an answer. Now [no silence ends the wait](release-gave-up-on-a-starting-replica.md).

**Test.** `a_replica_is_waited_for_until_it_has_said_that_it_has_no_work_left`.
