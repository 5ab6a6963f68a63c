# A folder that could not be listed hid a doubt

**Found by** an independent test of the command line, with one injected `EIO`.

**How it showed.** The retry of a withdrawal in doubt paid a second time, and exited with 0.

**Cause.** Any error in listing the notes' folder counted as an empty folder.

**Fix.** The command fails, unless the folder is missing, or its user can neither read nor write it. An independent test found that this held up revocations and money with a reference, which need no note. Those now pass over such a folder.

**Test.** `a_retry_finds_its_doubt_or_fails_whatever_it_can_no_longer_read`.
