# A trusted folder could stop at every start, for "two changes are pending"

**Found by** the simulator.

**How it showed.** One of the folders that were started with `--trust-disk` had a log that damage had cut short before its first block. It joined the new history, and then panicked at each start.

**Cause.** A new history moves a folder's commit back to the end of a block. Consensus asserted that at most one change of voters lies beyond the commit. Here that was the founding itself; two changes in one block would do the same.

**Fix.** The replica needs majorities of both the committed and the newest voters, however far apart those are. With no committed voters it only follows.

**Test.** `a_log_whose_commit_went_back_past_its_founding_or_two_changes_catches_up`.

**Cost.** None.
