# After disks had stalled, takers beat a dead maker's pull

**Found by** a test of 0.7.0 from outside.

**How it showed.** The syncs of three followers hung for 7 s. A taker's order came early in that, and the maker died later. When the disks went on, the order traded with the dead maker's quote.

**Cause.** Followers whose disks hang still answer, so the leader kept its term. The order had been admitted, and waited in the sequencer with a close behind it. A head start holds only what has yet to be admitted.

**Fix.** When a head start begins, it takes back all that the sequencer has not logged.

**Test.** `a_head_start_also_holds_what_was_admitted_and_not_logged`.
