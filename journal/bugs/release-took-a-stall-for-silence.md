# The release took a moment's stall for silence

**Found by** a test of restores that failed on a busy host, before release.

**How it showed.** `release` stopped waiting for a late replica that was still searching its records. With `--accept-unknown` it would have released withdrawals.

**Cause.** A gateway leaves a replica out of its status after 300 ms without a pulse. The command counted its 5 s of patience from its own start, so after those, one such moment was enough.

**Fix.** It remembers each replica's last status. One that had work left counts as silent only after 30 s without an answer.

**Test.** `a_replica_with_work_left_is_waited_for_through_a_stall`.
