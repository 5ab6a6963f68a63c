# A restarted feeder made a stuck source's price fresh

**Found by** an independent test of the feeder.

**How it showed.** A source without times was stuck, and the mark went stale. The feeder was restarted, as the runbook says, and for 5 s the old price counted as fresh.

**Cause.** A new feeder [read its key's votes](restarted-feeder-confirmed-its-wild-quote.md) only where a jump waited.

**Fix.** It reads them all. A first quote without a time that equals the vote counts as sent, so it passes only once another price changes. Lines on standard input stay the operator's word, unless a jump waits.

**Still open,** as an independent test of the fix found, if the key has sent another price meanwhile, or only one symbol is stuck. A new feeder does not know how long a price has stood. No fix was tried.
The third message of the test below shows the second case.

**Cost.** After a restart, a quiet market's first price can come one message later.

**Test.** `a_restart_does_not_send_a_stuck_sources_quote_again`.
