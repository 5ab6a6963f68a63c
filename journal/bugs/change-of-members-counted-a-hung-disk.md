# A change of members counted on a disk that had just hung

**Found by** reading, during an independent test of members.

**How it would show.** With one of three voters' disks hung, the leader would log the removal of the sound follower, and nothing could commit after that. This was not run without the fix.

**Cause.** A follower whose disk hangs still answers, and in a quiet venue it lacks only a few bytes of the log.

**Fix.** A change counts only on members that have stored an entry which was logged after the command came. It waits up to 2 s for them. Asking whether they have kept up of late would have missed the last half second.

**Cost.** A change takes up to a block longer, and a refusal 2 s.

**Test.** `a_change_of_members_does_not_count_on_a_disk_that_has_just_hung`.
