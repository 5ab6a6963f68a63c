# A drill wrote into the live cheaper store

**Found by** an independent test of backups and drills.

**How it showed.** Started with the venue's `--cold-records`, it added its own folder there. The manual's queries counted every fill twice, and the drill's trades too.

**Cause.** The guard was within each venue's folder.

**Fix.** The file `_venue` names the venue of a place. No other begins to write there, though one that already does may go on.

**Cost.** A new venue needs a place of its own.

**Test.** `a_drill_writes_nothing_to_the_cheaper_store_of_the_venue`.

**Still open** for a shared `--records` bucket, and while the venue runs 0.5.0, which writes no `_venue`.
