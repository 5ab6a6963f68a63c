# After a restore, `cancel-on-disconnect` called resting quotes pulled

**Found by** an independent test of the connectors.

**How it showed.** The backup had the quotes but not the lease. The command ended with "the quotes are pulled", and they rested.

**Cause.** It said so however its session ended.

**Fix.** If a restore ends the session, it says that the quotes may rest unguarded.

**Test.** `quotes_are_not_called_pulled_after_a_restore`.

**Cost.** None.
