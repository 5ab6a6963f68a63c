# The feeder reopened a slow stream without end

It came with the fix for [replayed quotes](replayed-quotes-kept-a-mark-fresh.md).

**Found by** an independent test of the feeder.

**How it showed.** A stream without times sent no snapshot, and quoted every 2 s among three ticks. After one reconnection its mark stayed stale.

**Cause.** The first quote on each connection was dropped as a possible replay. The second was due after 4 s, but the feeder gave a connection up after 3 s without a usable quote.

**Fix.** A quote in a market's first 300 ms on a connection shows that the source is alive, even if it is dropped.
Counting those 300 ms from the connection's opening would drop nothing here, but would believe a stuck source whose replay comes late.

**Cost.** A stuck stream is reopened a little later. A live one still lost a quote to each reconnection, until [the second fix](replayed-quotes-kept-a-mark-fresh.md).

**Test.** `a_quote_that_may_be_a_replay_keeps_its_connection_open_for_the_next`.
