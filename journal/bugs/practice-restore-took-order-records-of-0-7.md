# A practice restore took the order records of a venue that still ran 0.7.0

**Found by** an independent test of the claim on their store, before release.

**How it showed.** A standby on the new release hid the live venue's files, and wrote its own trades there.

**Cause.** 0.7.0 notes no addresses in that store, and a store without any was anybody's.

**Fix.** A store with files and no claim is only for a writer that has written there, or whose timeline has. Any other raises its alarm until the operator puts an empty `_hosts` there.

**Test.** `no_restore_takes_a_store_of_the_last_release_until_the_operator_says_so`.

**Cost.** That step after a restore in place, if the venue's writer had never run a later release than 0.7.0. Nothing in such a store tells the two apart.
