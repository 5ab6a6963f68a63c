# Quotes that a stuck stream replayed kept its mark fresh

**Found by** an independent test of the feeder.

**How it showed.** A stream without times was stuck, but gave its last two quotes to each new connection. The feeder reconnected after every silence, and the mark stayed fresh most of the time, with no end.

**Cause.** After a reconnection, only a quote that equalled the last one counted as a copy.

**Fix.** For 300 ms after a reconnection, any of the market's last 1,024 prices does. Doing so at all times lost, as a live market returns to its prices.
At first it was 2 s. An independent reading found that a live stream then seemed silent, so that the feeder reconnected without end, and a run confirmed it.

That let a replay pass if it took over 300 ms, cost a live stream its first quote on each connection, and made [a slow stream seem silent](slow-stream-was-reopened-without-end.md).

**Second fix.** Time cannot tell a slow replay from a live market, but order can. A connection's prices may be a replay for as long as they have come in that order before. They are dropped, unless the connection before had shown a new order of prices, had given a quote in the last 3 s, and this one's first second is over. Even then they confirm no jump.
New prices in another market show life too: without that, a steady market stayed stale after two reconnections, as an older test showed.
Dropping them always lost: a live market among three ticks takes about six quotes to leave a history of 1,024.

**Replays that skip prices** passed, since the order had to be unbroken. Now any prices may lie between. The table has the quotes that a live market then loses after a silence,
as the median and the most of 1,000 simulated walks with 1,024 prices behind them.

| Skips are looked for among | A market that keeps to 3 ticks | Steps of 1 tick | Steps of about 10 ticks |
|---|---|---|---|
| No prices, as before | 10, 19 | 5, 17 | 1, 3 |
| The last 32 | 16, 26 | 6, 18 | 1, 3 |
| The last 128, which was chosen | 63, 80 | 7, 35 | 1, 8 |
| All 1,024 | 512, 564 | 17, 105 | 2, 13 |

All 1,024 would leave a pegged market stale for many minutes after each pause, and still believe a replay with a price that the feeder never heard. Only times can tell that from a live market.
A dropped replay is no longer remembered a second time, as its copies would together match any order of its prices.

**Cost.** A stream that hangs up at the moment that it gets stuck, and then replays slowly, is believed once. After a real silence, a live one loses a few quotes.

**Tests.** `quotes_that_a_stuck_stream_replays_to_each_connection_are_sent_once`, `a_stuck_streams_replay_is_dropped_however_slowly_it_comes`, `a_replay_that_skips_prices_is_dropped`, `a_live_stream_loses_no_quote_to_a_reconnection`.
