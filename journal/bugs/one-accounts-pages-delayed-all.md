# One account's long lists delayed everybody's reads

**Found by** an independent test of the connectors.

**How it showed.** One account polled `historicalOrders` 500 times at once, within its share. Another's reads of one row waited for seconds, or got 503.

**Cause.** Connections take turns at long pages, but each HTTP query is a connection of its own.

**Fix.** A gateway has at most 32 queries of one account's archive under way. The rest wait for up to 10 s, and then get 429.

**Test.** None in the suites, since what shows it is a time. On a crowded machine, the finder's script gave waits of 3.2 to 5.5 s before, and of 0.1 to 3.0 s after. It allows 2 s, so it still fails there.
The rest is probably the writing of 500 long answers on the gateway's two HTTP threads.

**Cost.** One account gets some hundreds of such reads a second from a gateway.
