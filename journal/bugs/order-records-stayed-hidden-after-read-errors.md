# Sound files of the order records stayed hidden after errors in reading

**Found by** an independent test of their new scrub, before release.

**How it showed.** Reads in the store failed for 8 s. The files that were checked meanwhile were set aside as damaged, and queries never saw them again.

**Cause.** A sector that cannot be read counts as damage. The permanent records look at such a file again, and the order records had taken only the first half of that.

**Fix.** Each listing gives a file that was set aside its name back if it is sound, unless it has been replaced.

**Test.** `a_file_that_only_seemed_damaged_comes_back`.
