# A block that nobody planned kept every call's memory

**Found by.** An independent test of the core.

**How it showed.** With one core, `kestrel backup` took 2,100 MiB to replay 1,000 empty calls of a program with 2 MiB of memory. The replica had taken 185.

**Cause.** Settling keeps finished runs for another thread to free. Only planning and the leader's window bounded them, and a replay on one core has neither.

**Fix.** A block keeps 256 MiB of them, and frees any others at once.

**Test.** `a_block_that_nobody_planned_does_not_keep_every_calls_memory`.

**Cost.** Past that, the matching thread does the freeing.
