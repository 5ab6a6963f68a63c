# A late replica's word on a hole in the founders' records was dropped

**Found by** an independent test of restores, before release.

**How it showed.** A founder lacked one file of later records, and was restored with `--partial`. A replica that had the file joined. Its freeze was not carried over, and its deposit not listed.

**Cause.** The restore noted the last block that it had read, and everything before that passed for known.

**Fix.** It notes the last block before the first hole.

**Test.** `a_restore_refuses_a_hole_in_the_later_records`.
