# A store that hung filled a replica's memory

**Found by** reading, during an independent test of backups. It was not shown on processes.

**Cause.** Each piece of a block that had a movement went by mail to the stage that writes notes, which takes no mail while it waits for its store. A mount can hang for good.

**Fix.** A stage that never touches the store picks the updates out, into a queue of the newest 100,000. Doing that in the publisher would have needed no thread, but would have delayed answers.

A store that refuses deletes also made the list of old notes grow, and the first was tried for ever. Each now gets one try in a process's life. The files stay in such a store, and do no harm.

**Test.** `a_writer_that_hangs_is_called_once_and_only_the_newest_updates_wait_for_it`.
