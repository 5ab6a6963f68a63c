# One account's long lists delayed everybody's reads

**Found by** an independent test of the connectors.

**How it showed.** One account polled `historicalOrders` 500 times at once, within its share. Another's reads of one row waited for seconds, or got 503.

**Cause.** Connections take turns at long pages, but each HTTP query is a connection of its own. And the 500 answers were then written as 500 tasks on the gateway's two HTTP threads, so each step of anybody else's read waited for a piece of each.

**Fix.** A gateway has at most 32 queries of one account's archive under way. The rest wait for up to 10 s, and then get 429. That alone left waits of up to 3 s on a crowded machine.
So it also writes only one piece of an account's lists at a time. On a quiet machine, with 500 polls of 2,000 orders, another's waits fell from about 0.25 s to under 0.01 s, once the polls were under way.

**Test.** `a_hundred_lists_of_one_account_delay_anothers_no_more_than_one`.

**Cost.** One account gets some hundreds of such reads a second from a gateway, and one thread for writing them.
