# A replay pushed the names of recent replaces out

**Found by** a tester of this round's fixes.

**How it showed.** After a resume over 3,500 replaces, an order with the 1,000th name from last traded.

**Cause.** The logon and the replay each queued a name, and it was dropped at its first entry. The fix of first names had left the same mistake here.

**Fix.** Both kinds of name are kept in one type, which queues each once.

**Test.** `a_replay_pushes_none_of_the_last_replaces_names_out`.
