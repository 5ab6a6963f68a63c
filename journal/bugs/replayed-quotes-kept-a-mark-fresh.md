# Quotes that a stuck stream replayed kept its mark fresh

**Found by** an independent test of the feeder.

**How it showed.** A stream without times was stuck, but gave its last two quotes to each new connection. The feeder reconnected after every silence, and the mark stayed fresh most of the time, with no end.

**Cause.** After a reconnection, only a quote that equalled the last one counted as a copy.

**Fix.** For 300 ms after a reconnection, any of the market's last 1,024 prices does. Doing so at all times lost, as a live market returns to its prices.
At first it was 2 s. An independent reading found that a live stream then seemed silent, so that the feeder reconnected without end, and a run confirmed it.

**Cost.** After a reconnection, a live source's price can be one quote late. A replay that takes over 300 ms still passes. It also made [a slow stream seem silent](slow-stream-was-reopened-without-end.md).

**Test.** `quotes_that_a_stuck_stream_replays_to_each_connection_are_sent_once`.
