# A full backup volume never expired its files

**Found by** an independent test of backups and drills.

**How it showed.** A restart with a shorter `--backup-keep` removed nothing.

**Cause.** A start rewrote its claim, which needs room, before it read the head.

**Fix.** A claim that is already there is not written again.

**Test.** `a_restart_on_a_full_volume_finds_the_head_so_that_old_files_can_go`.
