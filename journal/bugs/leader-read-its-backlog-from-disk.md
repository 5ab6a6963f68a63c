# A leader with a tiny cache read its uncommitted entries from disk

**Found by** the simulator's script `SlowLeader`, in seed 11 at `e7b3a11d`.

**How it showed.** Blocks took up to 17 s to commit, and the backlog outlasted the 20 s for recovery.

**Cause.** The leader had drawn no cache and pieces of 200 bytes, so it read what its followers lacked 800 bytes at a time. With a large cache or larger pieces, no block took over 1.5 s.
A real replica's cache is twice its largest backlog, so no venue was affected. The first guess, a narrow window for appends, was wrong.

**Fix.** A leader keeps what is not yet committed, whatever the size of its cache.

**Cost.** A leader may hold up to 32 MiB more.

**Test.** `no_commit_waits_for_a_leader_to_read_a_backlog_that_is_larger_than_its_cache`.
