# `restore` passed over a missing file of the records

**Found by** an independent test of restores.

**How it showed.** A continuous backup had lost one later file. `restore --at` exited 0, and the withdrawal in that file could be made again.

**Cause.** It read the files that were listed, and did not look for holes between them.

**Fix.** It notes the blocks that each history's sources cover, and refuses a hole that no folder fills unless it has `--partial`.

**Cost.** A replica that had yet to copy some records needs an old folder or `--partial`.

**Test.** `a_restore_refuses_a_hole_in_the_later_records`.
