# A store of order records that hung raised no alarm, and held a restore up

**Found by** a test of 0.7.0 from outside.

**How it showed.** While a sync there did not return, the status stayed clean for good. With a bucket that answered nothing, `restore --abandoned` took a minute instead of a second.

**Cause.** Only the thread that hung could raise the alarm. A restore read that store on its main thread.

**Fix.** The recorder watches the writer as it does the thread that moves records, and raises the alarm after 30 s without progress. A restore or a start leaves the store behind after 10 s without an answer, and says how to add those orders later.

**Test.** `another_thread_sees_a_writer_hang`, `a_store_that_hangs_is_left_behind_but_a_long_replay_is_awaited`.
