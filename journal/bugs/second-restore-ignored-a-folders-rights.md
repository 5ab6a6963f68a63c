# A second restore undid the last freezes and halts

**Found by** an independent test of restores.

**How it showed.** A restore turned out too early, and the operator restored a later moment with every old folder. A freeze, a halt and a viewer's removal of the last seconds were undone.

**Cause.** A folder told of rights only through its state, which cannot be compared unless it comes from the backup.

**Fix.** Such a folder's events count, as they do once they are in the records.

**Cost.** None.

**Test.** `the_folder_of_too_early_a_restore_tells_a_later_one_of_its_restrictions`.
