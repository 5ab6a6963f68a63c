# A restore revokes acknowledged keys of the backup's last entries

Open.

**Found by** a review of the manual's caveats. A test then showed it.

**How it shows.** A customer adds a key, and is told that it is added. The backup ends just after that entry. After a restore with no old folder, the key is revoked, and `restore` lists it.

**Cause.** A replica learns that an entry is committed only after it has stored it. So a backup cannot tell its acknowledged last entries from those that a later leader replaced.

**Why it is open.** The backup has the same bytes in both cases. Keeping such keys was the first rule, and [gave one customer's account to another](restored-tail-took-anothers-account.md).
Inferring the answer from the records was built next, and [was wrong in three ways](../restoring.md#the-last-entries). Nothing new was tried. An `--abandoned` folder that knows of the commit keeps the key.

**Test.** `known_a_restore_revokes_a_key_that_the_backups_last_entries_added`.
