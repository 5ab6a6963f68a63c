# nktkas traded on without feeds after an outage

**Found by** an independent test of the real clients.

**How it showed.** After 80 s without a majority its orders ran again, but it heard of no fill.

**Cause.** It dropped its socket for want of a `pong`, and the gateway took a new one but could confirm no subscription. nktkas deletes one that is unconfirmed after 10 s on an open socket.

**Fix.** A gateway that has had no block for 10 s refuses new sockets, and nktkas tries again. Closing open ones would cut off the official SDK, which never reconnects. A socket that opens in the first 10 s of a longer outage can still lose its feeds in this way.

**Cost.** In an outage a new socket fails, where it used to wait.

**Test.** `test_a_socket_is_told_that_its_gateway_gets_no_blocks`.
