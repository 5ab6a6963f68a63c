# `records custody --follow` ended at a restore

**Found by.** Reading the command.

**How it showed.** After a restore or `--trust-disk` it exited 1, although the new history kept every line that it had printed.

**Cause.** Its session had heard of an abandoned block, and such a session is turned away. It checked its cursor only at the start.

**Fix.** It opens a new session, and checks after each page that its cursor still names a record. A check before the page could be overtaken by the restore.
Reading each page from the last record on would save that query, but one large receipt can fill a page.

A backup's last movements may not have been committed, so they run again under new cursors, and the old ones are refused. Each comes once in a history. The manual now says to match them by reference.

**Test.** `a_follower_of_the_custody_feed_outlasts_a_restore_unless_that_takes_its_last_line_back`.

**Cost.** One more small query for each page.
