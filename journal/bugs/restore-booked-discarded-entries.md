# A restore booked movements that the venue had discarded

**Found by** an independent test of restores, before release.

**How it showed.** A leader logged a confirmation and a transfer that reached no follower. The others went on, and custody voided the request. A restore with that leader's folder made the transfer, and turned the void into a confirmation.

**Cause.** A folder's log was replayed to its end, and all of it counted. Acknowledged entries can lie past a folder's commit mark, so those cannot just be left out.

**Fix.** Money from past the mark is kept apart, among founders' findings and in the store's notes. It is dropped if any source has had that block as committed. Rights that such entries take away still count, which is the safe side. The state knows how far only the last timeline was read, so a second restore of the same backup can still book such entries of the first.

**Test.** `a_movement_that_only_a_deposed_leader_logged_is_not_carried_over`.
