# A restore ignored a new timeline's shipped log

**Found by** an independent test of backups and drills.

**How it showed.** A second disaster came seconds after a restore. The lag was under 2 s, yet a withdrawal and a revocation were lost, with exit 0.

**Cause.** The log is of no use before its first checkpoint, which waited for its regular turn. A timeline without one passed for having nothing to tell.

**Fix.** Replicas make that checkpoint at once, and report the time until it is shipped as lag. `restore` refuses a log without one, unless it is given `--partial`.

**Test.** `a_timeline_is_covered_long_before_its_first_regular_checkpoint`.
