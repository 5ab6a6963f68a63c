# Withdrawals were released while a replica still had some to offer

**Found by** an independent test of restores.

**How it showed.** The operator started a late replica, waited for it and released withdrawals. A customer withdrew 1,000 that this replica knew to have been paid, and had yet to offer.

**Cause.** Nothing told the release what replicas had left to read or offer, or that one was absent.

**Fix.** A replica raises `carrying_over` until the venue has all that it knows, and `not_carried_over` for what no restore has listed and the venue cannot book. `release` waits for every member, and names a silent one.

**Cost.** A release takes up to a second longer, or 30 s if records must be searched. With a member down it needs `--without`. The check is in the command, and not in the rules.

**Test.** `a_release_needs_every_replica_to_have_offered_all_that_it_knows`.
