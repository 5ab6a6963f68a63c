# `restore` took a damaged file of later records for a gap

**Found by** reading the code. A trial on processes then showed it.

**How it showed.** A key was revoked after the backup, and one bit was flipped in the file that said so. `restore` exited with 0 and left the key working. It printed only its usual line that nothing
tells of the blocks after some number. With a shared bucket no other replica knows better, and a sector that cannot be read for a while looks the same.

**Cause.** One rule let the reading go on past a file that a replica had just put away and past one that was damaged.

**Fix.** A file that is listed, and sound in no store, fails the restore unless it has `--partial`. A replica that reads such records at its start keeps no summary of them, and so tries again at the next.
`--trust-disk` at first went on, since it has no `--partial`. It now waits, and its status names the file and the cure: put a sound copy there, or move it away.

**Test.** `a_restore_does_not_pass_over_a_damaged_file_of_later_records` and `trusted_disks_wait_until_a_damaged_file_of_later_records_is_mended_or_gone`.

**Cost.** One such file holds up all replicas with `--trust-disk`, even if another has a sound copy.
