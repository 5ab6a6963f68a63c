# A restore lost the last orders of the old timeline

**How it showed.** After a restore, the order records had the abandoned timeline only up to its last whole file. Up to 10 s were in no file.

**Cause.** The trail is written from the archive in spans of 100 blocks. The new history has another archive, so nobody ever finished the old span.

**Options.** Rewriting the open file each second multiplies the writes, and still loses a second. Writing it at a stop misses every crash.
`restore` runs on the voters' hosts, and only an observer may know where the trail is, so a flag for it would be a new step. Sending the blocks from voter to observer needs a new message.

**Fix.** A data folder already names its replica's trail. Whatever reads an abandoned folder writes the blocks that this trail lacks, as hidden files. An observer reads its own as it sets it aside, so the manual no longer has the operator move that one.
The files are named as partial, so that a second restore never brings into sight a block that may not have been committed.

**Test.** `old_folders_give_the_abandoned_timeline_each_row_that_filled_no_file_once`.
