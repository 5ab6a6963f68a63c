# A failed sync of a folder made the next equal deposit vanish

**Found by** an independent test of the commands.

**How it showed.** The sync of the key's folder failed in one `admin deposit`, which succeeded. The same line, for another wire, then moved nothing and exited 0.

**Cause.** The note already had its name when the sync failed. The command wrote another in the next folder, and removed only that.

**Fix.** A new note that cannot be made durable is removed, or else kept as the command's own.

**Test.** `a_note_that_could_not_be_made_durable_is_not_left_for_a_later_run`.

**Cost.** None.
