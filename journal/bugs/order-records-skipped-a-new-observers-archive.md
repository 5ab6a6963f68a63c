# A new observer's order records skipped most of its archive

**Found by** a test of 0.7.0 from outside.

**How it showed.** An observer that was added with `--order-records` began at the newest blocks. It never wrote the older ones that it then fetched, and raised no alarm.

**Cause.** An empty replica fetches its newest blocks first, and the first file fixed the trail's start for good.

**Fix.** Only `--order-records-keep` sets a floor. Any whole file that the archive has and the store lacks is written.

**Test.** `the_older_blocks_that_an_archive_gains_are_written_too`.
