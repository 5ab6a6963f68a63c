# A drill wrote into the live cheaper store

**Found by** an independent test of backups and drills.

**How it showed.** Started with the venue's `--cold-records`, it added its own folder there. The manual's queries counted every fill twice, and the drill's trades too.

**Cause.** The guard was within each venue's folder.

**The first fix** was a file that named the venue of a cheaper store. A second test got past it twice: with the venue's `--records` bucket, and beside a venue of 0.5.0, which writes no such file.

**Fix.** No venue begins to write to a place in which another has a folder of records, though one that already does may go on. That holds for `--records`, `--cold-records`, `--backup-to` and `restore`.

**Cost.** A new venue needs a place of its own, and keys that can list it.

**Tests.** `a_drill_writes_nothing_to_a_store_of_the_venue`, `test_it_outlasts_its_store_and_its_shipper_and_a_drill_and_then_starts_a_standby`.
