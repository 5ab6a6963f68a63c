# A dry run across an activation aborted replicas

**Found by.** An independent test of the engine and programs.

**How it showed.** A dry run began under rules 2, and after the activation called a module that only rules 3 accept.
Three or four replicas aborted with `deployed code compiles`.

**Cause.** A dry run keeps its rules but shares the live table of programs, and compiling deployed code was taken never
to fail.

**Fix.** Code that does not compile under a snapshot's rules is an unknown program. That also covers old code which
newer rules should fail to compile, where every replica would have aborted at the activation.

All panics and unchecked arithmetic in `exchange`, `machine`, `slow-lane` and `vm` were then read for what outside data
can reach, and no other was found. That left the interpreter, which is not ours. A panic in its compiler now refuses the
module: release builds unwind, and the binary's hook aborts at every other panic as before. A panic while a program runs
cannot be caught, since the interpreter's steps are `extern "sysv64"`. No module is known to cause either.

**Test.** `nor_does_it_stop_the_replica_by_calling_code_that_only_the_new_rules_accept`;
`a_panic_is_contained_only_within_the_work`, for the wrapper alone.

**Cost.** Release builds carry unwinding tables. What that costs in speed has not been measured.
