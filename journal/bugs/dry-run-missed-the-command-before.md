# A dry run missed what the command before it had done

**Found by** CI, which follows the program guide.

**How it showed.** `program upgrade --call-off` was acknowledged in block 3172. The `program dry-run` after it said that a deposit would revert, because an upgrade was under way. A real call would have committed.

**Cause.** A dry run reads the last boundary, here block 3170. A call that is sent at the same moment reads the next one. The guide passed only if no boundary fell between the announcement and its end.

**Fix.** The command waits for the next boundary to be sealed before it asks. The queries of both APIs still answer at once, and their receipt names the boundary that it read: every list of an account's vaults rests on them.

**Test.** `a_dry_run_reads_what_the_command_before_it_did`.

**Cost.** The command takes up to a second longer.
