# A lost file of the order records went unnoticed until a restart

**Found by** a test of 0.7.0 from outside.

**How it showed.** A file in the middle of the store was deleted. It was neither written again nor named by an alarm, while the archive still had its blocks.

**Cause.** The writer listed the store again only while it knew of a gap, and never read a file back.

**Fix.** It keeps listing and, in a folder, checking its files, with the permanent records' scrub. The archive gives again what it still has, and the rest is a gap.

**Test.** `a_running_writer_replaces_lost_and_damaged_files_or_else_names_them`.
