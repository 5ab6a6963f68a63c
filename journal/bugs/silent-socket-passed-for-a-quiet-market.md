# A socket on a cut-off gateway passed for a quiet market

**Found by** reading the code. A test then showed it.

**How it showed.** A gateway got no blocks. Its sockets stayed open and answered pings, so a bot heard of no fill and had no reason to move.

**Cause.** A gateway cannot tell that it is cut off from an outage of the venue, and sockets are meant to outlive an outage.

**Fix.** After 10 to 20 s without a block, a socket gets a message on the channel `error` every 10 s, and its pings go unanswered. ccxt raises at the first, and
connects again at the second. Closing it lost: the official SDK never reconnects, so every outage would end its bots for good. That SDK ignores the message.

**Test.** `test_a_socket_is_told_that_its_gateway_gets_no_blocks`.

**Cost.** ccxt's watchers raise in an outage of over 10 s.
