# A socket's close waited behind its reads

**Found by** a tester of this round's fixes.

**How it showed.** A maker posted 1,000 reads and closed its WebSocket. Its bid traded 2 s later.

**Cause.** The lease ends when the close has its turn.

**Fix.** A close drops the reads that wait before it. Actions still run.

**Test.** `test_a_backlog_keeps_only_a_live_makers_quotes`.
