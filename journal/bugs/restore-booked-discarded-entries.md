# A restore booked movements that the venue had discarded

**Found by** an independent test of restores, before release.

**How it showed.** A leader logged a confirmation and a transfer that reached no follower. The others went on, and custody voided the request. A restore with that leader's folder made the transfer, and turned the void into a confirmation.

**Cause.** A folder's log was replayed to its end, and all of it counted. Acknowledged entries can lie past a folder's commit mark, so those cannot just be left out.

**Fix.** Money from past the mark is kept apart, among founders' findings and in the store's notes. It is dropped if any source has had that block as committed. Rights that such entries take away still count, which is the safe side.

At first only the last block of the last timeline was kept, so a second restore of the same backup booked such entries of the first. Now findings and notes have the blocks that were read of every timeline.
Under rules 6 a restore also logs the last of each, for replicas that join late.

**Test.** `a_movement_that_only_a_deposed_leader_logged_is_not_carried_over` and `a_second_restore_books_nothing_that_the_first_timeline_discarded`.
