# A backup named a block that its restore did not keep

**Found by** an independent checker, with restores under load.

**How it showed.** `backup` said "up to block 78". After the restore, 17 acknowledgements had other numbers, and 29 checks of sessions and cursors failed.

**Cause.** It printed the last block of its log. In both backups that failed, that block's close was the one entry not known to be committed, so the histories began after
blocks 77 and 125, and not 78 and 126. The restore was right: another leader may have closed that block otherwise.

**Fix.** `backup` and `restore` name the last block that is known to be committed, and say if its calls are not. For a running replica that is still past all that had been acknowledged when the command began.

**Test.** `a_restore_keeps_every_block_that_the_backup_names`.
